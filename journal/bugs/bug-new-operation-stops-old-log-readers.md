# One rejected transaction of a customer stopped the log readers of 0.4.0

**Found by** a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** On an upgraded network without a change, a customer sent `ApproveExtendedChange`. The ledger rejected it, and 0.4.0's `log`, `feed` and `statement` could not decode its batch. That breaks O10.

**Cause.** Admission stored the operation from every payer.

**Fix.** Admission refuses it unless the payer is a member's account, and the key is that account's.

**Test.** `extended_approval_needs_the_account_and_the_key_of_a_member` in `crates/api/src/screening.rs` checks the predicate.

**Cost.** A refused transaction gets no outcome from the ledger. A member or a Byzantine validator can still put the operation into the log.

**Deleted or renamed since.** `extended_approval_needs_the_account_and_the_key_of_a_member`, in 526c6147.
