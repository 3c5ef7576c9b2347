# An index that was rebuilt without an archived file ignores the restored file

**Found by** a model that wrote none of the code.

**Symptom.** Every node rebuilt its index of headers while an archived file was absent for 10 s. The network stayed halted after the restore, also after a restart.

**Cause.** The rebuild assumed that what it could not read of an archived segment was lost for good.

**Fix.** Before any checkpoint, the rebuild durably lists those segments in `incomplete-segments`, each with its file's size and timestamps and a digest of its intact records. A file whose metadata has changed is scanned again at the next start. Start-up then adds headers and results to their indexes, without replacing a repair, and rebuilds the batch index [if that loses nothing](bug-second-rebuild-discards-usable-index.md). A file that stays lost or damaged causes no further rebuild.

**Test.** `a_copy_that_is_restored_after_an_index_rebuild_is_read`, `the_batch_index_is_rebuilt_again_only_for_restored_batches_and_with_every_archive` and `restored_segments.rs` in `crates/storage/tests/storage`; `restarted_node_indexes_copies_that_are_restored_after_a_rebuild` in `crates/cli/tests/storage.rs`.

**Cost.** The operator must restart the node after the restore. If a file of batches returns before peers have supplied them, that start takes another rebuild. An index that an earlier release rebuilt has no list, so its operator must still delete the checkpoint.
