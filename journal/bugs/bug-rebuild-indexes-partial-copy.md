# An index rebuild reads an archived file that is still being restored

**Fixed in 0.6.0** by [the manifest](../manifest.md), which has each size. Test: `files_that_are_restored_after_a_rebuild_are_indexed_without_a_restart`. The rest describes 0.5.0.

**Found by** a model that wrote none of the code, on real processes.

**Symptom.** All nodes waited to rebuild their header index, and the copies returned slowly. The network stayed halted until the indexes were deleted again. A restore by renaming worked.

**Cause.** The rebuild resumed as soon as the file could be opened, and took its prefix for all that was left.

**Fix for headers and results.** A copy counts as completely read only if the scanned bytes have the checksum in its name. Any other is [scanned again at the next start if it has changed](bug-restored-file-ignored-after-rebuild.md). That covers a preallocated file, and one that ends at a record boundary.

**Attempts for batches.** e0528ac6 and 1137b427 rebuilt the index a second time. [Both caused regressions and are undone](bug-restored-file-ignored-after-rebuild.md); the same workaround applies.

**Test.** `a_copy_is_indexed_at_each_stage_of_its_restore` in `crates/storage/tests/storage/restored_segments.rs`. `batches_of_a_copy_that_is_completed_after_a_rebuild_are_indexed` in `rebuild.rs` beside it is expected to fail.

**Cost.** A rebuild reads each archived file of headers or results a second time, normally from the page cache.

**Deleted or renamed since.** `batches_of_a_copy_that_is_completed_after_a_rebuild_are_indexed`, in 07e753a1.
