# A follower without its changes and its batch checkpoint aborted at every start

**Found by** a model that wrote none of the code, at 43a5a17, as a gap in [an earlier fix](bug-follower-of-follower-lost-changes.md).

**Symptom.** After an admission, a follower lost both copies of its changes and `data/batches/checkpoint`. Every start aborted with an index out of bounds in the lanes' assembly.

**Cause.** Only the batch store showed that a change had added a lane. Without its checkpoint, the node started in epoch 0 and read stored headers with more lanes than its committee.

**Fix.** Before it opens the batch store, a node compares the lane count of its highest intact header with the committee. A larger one is a missing change, for which it asks its peers.
A node stores a change before any header of that epoch, so a crash alone cannot cause this wait.

**Test.** `follower_without_its_changes_and_its_batch_checkpoint_starts_after_an_admission` in `crates/cli/tests/epoch_recovery/lost_files.rs`.

**Cost.** One more header is read at each start.
