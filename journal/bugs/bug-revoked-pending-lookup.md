# A pending read outlived its credential

**Found by** a model that wrote none of the code.

**Symptom.** A `GetSettlement` that was waiting when its credential was revoked returned a payment that was signed after `credential revoke` had returned.

**Cause.** Access was checked only when a call arrived, but a call that waits reads later blocks. `GetCertificate` also never checked that the node is current, so a lagging node served it to a revoked credential.

**Fix.** Every unary read ends when its credential does, and its result is released only if the credential is valid in a current state after the read.

**Not fixable.** `GetStatus` and `GetChanges` stay available on a node that is not current. Such a node cannot distinguish being cut off from a halted network, in which members need both calls for the recovery. They return heights and certified changes, and nothing about accounts or payments. Nor can a node refuse a revoked credential before it has either executed the revocation or stopped being current, since nothing else tells it; the revoking call waits for that.

**Tests.** `a_revocation_ends_the_pending_reads_of_its_credential` in `crates/node/tests/api/isolation.rs`, and `a_validator_that_lags_or_restarts_accepts_no_payment_of_a_revoked_credential` in `revocation.rs`.

**Cost.** `GetCertificate` fails with `UNAVAILABLE` on a node that is not current.
