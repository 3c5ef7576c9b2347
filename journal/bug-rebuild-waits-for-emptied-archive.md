# A node that peers can repair does not start

**Found by** a model that wrote none of the code, on real processes.

**Symptom.** It had lost an index, and the only copy in one of two mounted archives. It waited until the dangling link was deleted. No release has this bug.

**Cause.** The rebuild took an archive with markers and no copies for one that is being restored.

**Fix.** That inference is deleted, since [a restored file is now indexed](bug-restored-file-ignored-after-rebuild.md). A rebuild still waits for an archive that is not mounted.

**Test.** `peers_repair_a_node_that_lost_its_index_and_its_archived_copies` in `crates/cli/tests/storage.rs`, and `an_archive_that_has_only_markers_neither_stops_a_rebuild_nor_is_forgotten` in `crates/storage/tests/storage/archive.rs`.

**Cost.** A node that rebuilds during a restore fetches records from peers that the restore would have supplied.
