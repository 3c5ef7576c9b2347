# The recovery procedure kept a block above the agreed block

**Found by** a model that wrote none of the code.

**Symptom.** One validator of five was killed during its catch-up, with headers 1 to 5 and about 67. Three others lost their disks, and the members agreed on a block near 36.
The validator rejoined, and exited with fork evidence when the continued chain reached the abandoned height, in 6 of 6 runs.

**Cause.** Step 5 of [the manual](../../docs/monitoring.md#a-fork) assumed that a node whose log ends earlier holds nothing above the agreed block, and moved only `data/wal` away. But `member confirm-log` prints the end of the linked log, and no block above a gap.

**Fix.** Step 5 first confirms the node's own last block, which drops every higher one, and then moves `data/wal` away, so that the node does not vote. If the command fails, [the headers are moved away](bug-step-5-removes-only-batches.md). A node that returns later takes the same step.

Always moving `data/` away would be simpler, but could lose payments: a node of step 4 may have a header whose transactions only a lagging node stores.

**Test.** `recovery_discards_a_block_above_a_gap_in_the_log_of_a_lagging_node`, in `crates/cli/tests/epoch_recovery/forks.rs`, fails with the former step.

**Cost.** One more command on each lagging node, which may copy its headers.

**Limits.** Nothing records that a block was abandoned, so a node that skips the step still reports a fork.

**Deleted or renamed since.** `recovery_discards_a_block_above_a_gap_in_the_log_of_a_lagging_node`, in 5ee3083d.
