# An index that was rebuilt without an archived file ignores the restored file

**Fixed in 0.6.0** by [the manifest](../manifest.md), which lists the unindexed segments. Test: `files_that_are_restored_after_a_rebuild_are_indexed_without_a_restart`. The rest describes 0.5.0.

**Found by** a model that wrote none of the code.

**Symptom.** Every node rebuilt its index of headers while an archived file was absent for 10 s. The network stayed halted after the restore, also after a restart.

**Cause.** The rebuild assumed that what it could not read of an archived segment was lost for good.

**Fix for headers and results.** Before any checkpoint, the rebuild durably lists those segments in `incomplete-segments`, each with its file's size and timestamps and a digest of its intact records. A file whose metadata has changed is scanned again at the next start, which indexes its records without replacing a repair.

**Attempts for batches.** Both rebuilt the index a second time, and are undone.

1. e0528ac6 restarted the node once the files had changed. It [paused settlement per file](bug-restart-per-restored-file.md), [discarded a usable index](bug-second-rebuild-discards-usable-index.md), and [stopped a node with a failing archive](bug-restore-stops-node-with-failing-archive.md).
2. 1137b427 rebuilt at a start, after reading all that the index covered. It [paused a change](bug-change-runs-second-rebuild.md), [filled the disk](bug-second-rebuild-fills-disk.md), and [raced with the restore](bug-second-rebuild-races-with-restore.md).

**Workaround.** If no peer has the batches, delete `data/batches/checkpoint` after the restore.

**Test.** In `crates/storage/tests/storage`, `a_copy_that_is_restored_after_an_index_rebuild_is_read` and `restored_segments.rs` cover the fix, and `deleting_the_checkpoint_indexes_restored_batches` the workaround. `batches_that_are_restored_after_a_rebuild_are_indexed` is expected to fail.

**Cost.** The operator must restart the node after the restore. An index that an earlier release rebuilt has no list, so its operator must still delete the checkpoint.

**Deleted or renamed since.** `a_copy_that_is_restored_after_an_index_rebuild_is_read`, `batches_that_are_restored_after_a_rebuild_are_indexed`, `deleting_the_checkpoint_indexes_restored_batches`, in 07e753a1.
