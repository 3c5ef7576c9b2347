# The second rebuild fills the disk, and the node cannot start

**Found by** a model that wrote none of the code, on real processes. No release has this bug.

**Symptom.** A validator with 2 MiB free had a usable index that lacked 15 restored files. Every start failed with `ENOSPC`.

**Cause.** The second rebuild deleted the checkpoint before it extended the index, and only errors of its scan postponed it.

**Fix.** The automatic second rebuild of the batch index is removed.

**Test.** None of its own. The expected failure `batches_that_are_restored_after_a_rebuild_are_indexed` in `crates/storage/tests/storage/rebuild.rs` shows that a restore causes no rebuild.

**Cost.** [Restored batches are not indexed](bug-restored-file-ignored-after-rebuild.md) until the operator deletes the checkpoint.

**Deleted or renamed since.** `batches_that_are_restored_after_a_rebuild_are_indexed`, in 07e753a1.
