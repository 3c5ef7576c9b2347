# A rebuild of the sequence index filled the disk while the archive was unmounted

**Found by** a model that wrote none of the code.

**Symptom.** The node fetched its archived log from peers until it refused all payments. `archive` could not make space, since its directory was not mounted.

**Cause.** The rebuild read batches with the priority of execution, which may take nearly the whole disk. It reads the whole log, and execution goes on without it, from certified results.

**Fix.** It fetches a batch of an unavailable archive only into the space above twice `min_free_disk_mib`. Beyond that it waits for the archive. Corrupt and lost batches keep their priority, since nothing else restores them.

**Test.** `sequence_index_rebuild_fetches_an_unmounted_archive_only_into_spare_disk_space` in `crates/cli/tests/storage.rs`.

**Cost.** If the log does not fit, the node reports `index_rebuild` until the archive is mounted, as it did with a full disk.
