# After a recovery, every change stopped every follower for 30 s

**Found by** a model that wrote none of the code.

**Symptom.** Each follower executed the first payment of the new epoch 29 to 30 s late, and logged all its upstreams as invalid.

**Cause.** The first block of every epoch has view 0, and a block above the agreed one with a view from before the recovery counted as abandoned. A response with such a block was refused whole, and its sender was backed off for 30 s.

**Fix.** The view only decides whether a block's own certificate may prove it. A block that a stored or proven child confirms is in the log, whatever its view, and one with neither is dropped as before.

**Test.** `first_block_of_an_epoch_after_a_recovery_is_not_abandoned` in `crates/replica/src/header_sync/tests/verify.rs`.
