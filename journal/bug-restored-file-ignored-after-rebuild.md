# An index that was rebuilt without an archived file ignores the restored file (partly open)

**Found by** a model that wrote none of the code.

**Symptom.** Every node rebuilt its index of headers while an archived file was absent for 10 s. The network stayed halted after the restore, also after a restart.

**Cause.** The rebuild skips a segment that counts as lost, and nothing indexes it when it returns. With the unreleased [markers](bug-shared-archive-only-file-unrepaired.md), that also held for an archive without any copy.

**Fix.** A marker no longer lets a rebuild skip a segment. The start waits until the archive has a copy to which the node links.

**Test.** `an_index_rebuild_waits_for_an_archive_that_has_only_markers` in `crates/storage/tests/storage/archive.rs`.

**Cost.** A node that has lost an index and every archived copy starts only after its operator deletes the dangling links.

**Open.** If the archive has another copy of the node, as in the middle of a restore, the rebuild still skips the absent ones. Peers then supply the records. If no peer has them, the operator must delete the index again after the restore. To wait for every dangling link would stop a node that its peers can repair; a fix must store the skipped segments and index them when they return. `a_copy_that_is_restored_after_an_index_rebuild_is_read` is expected to fail.
