# A validator that lost only its batches or headers counted as correct

Found by a model that wrote none of the code.

**Symptom.** After the loss of `data/batches` or `data/blocks`, the validator reported no fault, although it lacked bodies that it had attested.

**Cause.** Only a lost write-ahead log wrote the mark `lost-disk`.

**Fix.** Before it opens the stores, a validator that has run writes the mark if either has no segment.

**Test.** `each_part_of_the_log_is_fetched_again_before_and_after_a_change` and `each_loss_during_a_backfill_is_repaired` in `crates/node-simulator/tests/seeds.rs`.

**Cost.** None. An older copy of one store still does not count as a fault. The loss of only some segments [does now](bug-lost-segments-not-counted.md).
