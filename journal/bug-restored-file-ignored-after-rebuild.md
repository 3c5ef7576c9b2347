# An index that was rebuilt without an archived file ignores the restored file

**Found by** a model that wrote none of the code.

**Symptom.** Every node rebuilt its index of headers while an archived file was absent for 10 s. The network stayed halted after the restore, also after a restart.

**Cause.** The rebuild assumed that what it could not read of an archived segment was lost for good.

**Fix.** Before any checkpoint, the rebuild durably lists those segments in `incomplete-segments`, each with its file's size and timestamps and a digest of its intact records. A file whose metadata has changed is scanned again, at start-up and by the thread `archive-restore`. If it has new records that the index lacks, the node restarts its threads. Start-up then adds headers and results to their indexes, without replacing a repair, and rebuilds the batch index. A file that stays lost or damaged causes no further rebuild.

**Test.** `a_copy_that_is_restored_after_an_index_rebuild_is_read`, `the_batch_index_is_rebuilt_again_only_for_restored_batches_and_with_every_archive` and `restored_segments.rs` in `crates/storage/tests/storage`; `running_node_indexes_copies_that_are_restored_after_a_rebuild` in `crates/cli/tests/storage.rs`.

**Cost.** If a file of batches returns before peers have supplied them, the node is down for another rebuild, and again after each pause of a slow restore. While an unmounted archive postpones that rebuild, the node reads the restored files repeatedly. An index that an earlier release rebuilt has no list, so its operator must still delete the checkpoint.
