# A rebuild skips an archive that has only markers, and fills the disk

**Found by** a model that wrote none of the code, on real processes. No release has this bug.

**Symptom.** A node with 7 MiB free rebuilt its indexes before the restore of its 11 MiB archive. It fetched the batches from peers until its disk was full, and could not start again.

**Cause.** e0528ac6 deleted the wait for such an archive, assuming that the node has space for what it skips.

**Fix.** The rebuild waits again. With at least one copy in the archive, [the bug is older, and open](bug-rebuild-refetch-fills-disk.md).

**Test.** `an_index_rebuild_waits_for_an_archive_that_has_only_markers` in `crates/storage/tests/storage/archive.rs`.

**Cost.** [A node that peers could repair waits too](bug-rebuild-waits-for-emptied-archive.md).

**Deleted or renamed since.** `an_index_rebuild_waits_for_an_archive_that_has_only_markers`, in 07e753a1.
