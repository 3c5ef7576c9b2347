# A file that changes during the second rebuild makes it discard a usable index

**Found by** a model that wrote none of the code, on real processes. No release has this bug.

**Symptom.** Copies were truncated during the rebuild, as by `cp`. The assembled height fell from about 12,853 to 7,486. If that happened on two nodes, payments stopped until the files returned.

**Cause.** The check that everything indexed is readable was a separate, earlier pass. Nothing compared the new checkpoint with the old one.

**Fix.** The automatic second rebuild of the batch index is removed.

**Test.** None of its own. The expected failure `batches_that_are_restored_after_a_rebuild_are_indexed` in `crates/storage/tests/storage/rebuild.rs` shows that a restore causes no rebuild.

**Cost.** [Restored batches are not indexed](bug-restored-file-ignored-after-rebuild.md) until the operator deletes the checkpoint.

**Deleted or renamed since.** `batches_that_are_restored_after_a_rebuild_are_indexed`, in 07e753a1.
