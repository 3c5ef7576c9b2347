# Forged revocations were verified without a limit

**Found by** a model that wrote none of the code.

**Symptom.** 72,000 forged revocations a second took 95% of the ingress thread, although their credential had exhausted its quota of invalid signatures.

**Cause.** A revocation is exempt from the quotas, which a thief can exhaust. Its signature was verified to grant the exemption, and a failure was charged to nothing.

**Fix.** Each credential may have 10 such verifications a second fail, in bursts of 100. The limit is not the member's, so a thief cannot block a revocation through another credential.

**Test.** `forged_revocations_exhaust_only_their_credentials_verifications` in `crates/node/tests/api/isolation.rs`.

**Cost.** None.
