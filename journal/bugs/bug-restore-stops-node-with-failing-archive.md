# A restored file stops a validator while the reads of another archive fail

**Found by** a model that wrote none of the code, on real processes. No release has this bug.

**Symptom.** Three validators settled while reads of a second archive failed with `EIO`. After the restore of a skipped segment, each waited with closed ports until the reads recovered.

**Cause.** The second rebuild assumed that a file that can be opened can be read, and deleted the checkpoint before its scan.

**Fix.** The automatic second rebuild of the batch index is removed.

**Test.** None of its own. The expected failure `batches_that_are_restored_after_a_rebuild_are_indexed` in `crates/storage/tests/storage/rebuild.rs` shows that a restore causes no rebuild.

**Cost.** [Restored batches are not indexed](bug-restored-file-ignored-after-rebuild.md) until the operator deletes the checkpoint.

**Deleted or renamed since.** `batches_that_are_restored_after_a_rebuild_are_indexed`, in 07e753a1.
