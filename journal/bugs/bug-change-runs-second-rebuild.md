# A change runs the second rebuild, and settlement pauses

**Found by** a model that wrote none of the code, on real processes. No release has this bug.

**Symptom.** Three validators had rebuilt without one file of batches, which was then restored. The next change took 14.1 s instead of 2.1 s, with 19 MiB of archived batches.

**Cause.** The second rebuild assumed that `rebuild_lost_index` runs only when the process starts. It runs in each epoch.

**Fix.** The automatic second rebuild of the batch index is removed.

**Test.** None of its own. The expected failure `batches_that_are_restored_after_a_rebuild_are_indexed` in `crates/storage/tests/storage/rebuild.rs` shows that a restore causes no rebuild.

**Cost.** [Restored batches are not indexed](bug-restored-file-ignored-after-rebuild.md) until the operator deletes the checkpoint.

**Deleted or renamed since.** `batches_that_are_restored_after_a_rebuild_are_indexed`, in 07e753a1.
