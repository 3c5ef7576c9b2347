# Closing a file of a hung archive stopped a node at the next change

**Found by** a model that wrote none of the code.

**Symptom.** A FUSE archive stopped answering within 5 s of a read. The `checkpoint` thread blocked in `close(2)`, and the restart at the next change waited for that thread indefinitely.

**Cause.** The timeout covered `open` and `pread`, but not the last drop of a cached descriptor. An eviction also closed a descriptor under the cache's lock.

**Fix.** `CachedFile` closes an archived file on a thread that nothing joins, whichever holder drops it last. An evicted descriptor is dropped after the lock is released.

**Test.** `closes_only_an_archived_file_on_another_thread` in `crates/storage/src/cached_file.rs`. It checks which thread closes the file, and mounts no file system.

**Cost.** One short-lived thread per closed archived file. If that thread cannot be spawned, the descriptor leaks.

**Deleted or renamed since.** `closes_only_an_archived_file_on_another_thread`, in 07e753a1.
