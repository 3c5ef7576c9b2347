# An evidence file made the recovery remove the only copy of confirmed payments

**Found by** a model that wrote none of the code.

**Symptom.** Only a lagging node of the agreed chain stored the transactions of some agreed blocks, and it had detected the fork. No node assembled the agreed block, and a recovery from an earlier block lost the payments.

**Cause.** Step 5.2 of [the manual](../../docs/monitoring.md#a-fork) moved all of `data/` away on a node with an evidence file, although a node of either chain writes one.

**Fix.** The step treats that node like any other of its chain. `member confirm-log` renames the file; if the command fails, the operator moves it away.

**Tests.** `recovery_keeps_the_batches_of_a_node_with_an_evidence_file` and `recovery_keeps_the_batches_of_a_node_with_an_evidence_file_whose_confirmation_fails`, in `crates/cli/tests/epoch_recovery/forks.rs`, fail with the former step. They create an empty evidence file instead of a fork.

**Cost.** None.

**Deleted or renamed since.** `recovery_keeps_the_batches_of_a_node_with_an_evidence_file`, `recovery_keeps_the_batches_of_a_node_with_an_evidence_file_whose_confirmation_fails`, in 5ee3083d.
