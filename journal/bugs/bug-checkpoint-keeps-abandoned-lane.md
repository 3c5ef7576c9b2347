# A node did not start after a recovery had abandoned an added member

**Found by** a model that wrote none of the code.

**Symptom.** After `--discard-changes` of an `--add-member` change, the node and `member confirm-log` reported "batches/checkpoint was written for 4 lanes, expected 3".

**Cause.** A node writes a lane for every member that it knows, even below the boundary of the admission. The recovery dropped the change but kept that checkpoint.

**Fix.** Step 6 of [the manual](../../docs/monitoring.md#a-fork) deletes the checkpoint in that case. It is derived data, which the node rebuilds at start-up. The command is unchanged, so a node that skips the step still reports the error. Deleting the checkpoint does not help if [the segments have a batch of that lane](bug-kept-segments-have-abandoned-lane.md).

**Test.** `recovery_discards_the_lane_of_an_abandoned_member`, in `crates/cli/tests/epoch_recovery/forks.rs`, fails with the former step.

**Cost.** One rebuild of the batch index on each node, with its archive mounted.

**Deleted or renamed since.** `recovery_discards_the_lane_of_an_abandoned_member`, in 5ee3083d.
