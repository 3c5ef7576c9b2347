# Restoring one file halts a network that was settling

**Found by** a model that wrote none of the code, on real processes. No release has this bug.

**Symptom.** All validators had rebuilt without one segment, and later lost the following ones. After the restore of the first, their assembled height fell from 3640 to 3500, and nothing settled.

**Cause.** The second rebuild assumed that the segments still had everything that the existing index covered.

**Fix.** The automatic second rebuild of the batch index is removed.

**Test.** None of its own. The expected failure `batches_that_are_restored_after_a_rebuild_are_indexed` in `crates/storage/tests/storage/rebuild.rs` shows that a restore causes no rebuild.

**Cost.** [Restored batches are not indexed](bug-restored-file-ignored-after-rebuild.md) until the operator deletes the checkpoint.

**Deleted or renamed since.** `batches_that_are_restored_after_a_rebuild_are_indexed`, in 07e753a1.
