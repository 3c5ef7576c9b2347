# A node that peers can repair does not start

**Fixed in 0.6.0** by [the manifest](../manifest.md): the identity shows that the archive is mounted. Test: `files_that_are_restored_after_a_rebuild_are_indexed_without_a_restart`. The rest describes 0.5.0.

**Found by** a model that wrote none of the code, on real processes.

**Symptom.** It has lost an index, and every copy in one mounted archive. It waits until a copy is restored or the dangling links are deleted.

**Cause.** `check_segment_skippable` takes an archive with markers and no copies for one that is being restored. The wait stays, because a node that skips the archive [can fill its disk](bug-rebuild-refetch-fills-disk.md). That must be fixed first.

**Test.** `an_archive_that_has_only_markers_neither_stops_a_rebuild_nor_is_forgotten` in `crates/storage/tests/storage/archive.rs` is expected to fail.

**Deleted or renamed since.** `an_archive_that_has_only_markers_neither_stops_a_rebuild_nor_is_forgotten`, in 07e753a1.
