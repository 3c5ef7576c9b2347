# A denied read voided the payment of a suspended member's customer

**Found by** a model that searched the callers of `is_access_denied`.

**Symptom.** A pacs.008 had two customers of a suspended member, and the client had the key of one. The other row was voided with `AC02`, and withheld once its key was there.

**Cause.** The credential can read no account of that member, but the denial counted as "not an account of this member".

**Fix.** A row is voided for its payer only if the credential can read the accounts of the row's member.

**Test.** `denied_read_of_a_suspended_members_customer_voids_no_payment` in `crates/cli/tests/client_epochs.rs`.

**Cost.** Such a row stays `not_sent`.
