# A validator with a replaced key and a lost disk is inspected as a follower

**Found by** a model that wrote none of the code.

**Symptom.** `decide` found no quorum, although every validator had reported.

**Cause.** The key was resolved against the node's own changes, which were lost.

**Fix.** The report has the keys, which `decide` resolves with the changes of all reports, and `apply` with the decision's.

**Test.** `validator_that_has_only_its_replaced_key_counts_in_a_recovery` in `crates/cli/tests/epoch_recovery/recovery.rs`.

**Cost.** None.
