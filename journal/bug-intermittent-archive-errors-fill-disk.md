# Intermittent read errors of an intact archive fill the disk

**Found by** a model that wrote none of the code.

**Symptom.** With `EIO` on 30% of the reads of archived files, the node reports damaged data, fetches intact records whatever `min_free_disk_mib`, fills its disk and exits. It exits again at a restart.

**Cause.** The record log takes one `EIO` for a bad sector if any of three one-byte probes succeeds. It does not read the failed extent again, and a repair has no limit by free space.

**Open.** [The fix for an unreadable archive](bug-archive-read-errors-fill-disk.md) covers only errors that persist.

**Test.** `one_failed_read_of_an_intact_archive_is_not_damage` in `crates/storage/tests/storage/archive.rs` is expected to fail. It injects one `EIO` with `LD_PRELOAD`, and covers the false report of damage, not the repair's use of space.
