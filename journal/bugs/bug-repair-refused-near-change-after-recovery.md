# After a recovery, a damaged header near a later change was never repaired

**Found by** a model that wrote none of the code.

**Symptom.** The node rejected every correct peer's answer as contradicting the finalized chain, and stayed faulty. If execution needed the header, it stopped.

**Cause.** The first block of every epoch has view 0, and a block above the agreed one with a view from before the recovery counted as abandoned. A response with such a block was refused whole, and its sender was backed off for 30 s.

**Fix.** The view only decides whether a block's own certificate may prove it. A block that a stored or proven child confirms is in the log, whatever its view, and one with neither is dropped as before. A state transfer had the same mistake, and declined the snapshot of the epoch's first block.

**Test.** `first_block_of_an_epoch_after_a_recovery_is_not_abandoned` in `crates/replica/src/header_sync/tests/verify.rs`, and `snapshot_of_the_first_block_of_an_epoch_is_downloaded_after_a_recovery` in `crates/replica/src/state_transfer/tests/mod.rs`.
