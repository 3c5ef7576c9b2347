# After a recovery, a node without its manifest hides its later log

**Found by** a model that wrote none of the code.

**Symptom.** The survivor of a second recovery reported 2,522 blocks, kept 8, and the network never executed again. If the manifest's backup was lost too, abandoned batches could return to use.

**Cause.** A directory whose manifest lacked the recovery counted as one from before it, so the decision was applied again, with a newly derived kept block.

**Fix.** The second application keeps the assembled log if that was proposed after the recovery and the index has its batches. Otherwise it keeps no more than the first, which a file records. A later decision does not apply the earlier one again.

**Test.** `loss_of_the_manifest_hides_no_block_of_the_continued_chain` and `loss_of_the_manifest_and_its_backup_returns_no_abandoned_batch_to_use` in `crates/node/tests/recovery/main.rs`.

**Cost.** None. Such a validator still starts as after a lost disk.
