# `recovery apply` needs the retired `node.key`

**Found by** a model that wrote none of the code.

**Symptom.** On an empty disk, the command failed with "cannot read node.key".

**Cause.** It took the node's user from that file. So did `member confirm-clock`.

**Fix.** Both use a later voting key if that one is destroyed.

**Test.** `validator_that_has_only_its_replaced_key_counts_in_a_recovery` in `crates/cli/tests/epoch_recovery/recovery.rs`.

**Cost.** None.
