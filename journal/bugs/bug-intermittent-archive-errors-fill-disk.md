# Intermittent read errors of an intact archive fill the disk

**Found by** a model that wrote none of the code.

**Symptom.** With `EIO` on 30% of the reads of archived files, the node reports damaged data, fetches intact records whatever `min_free_disk_mib`, fills its disk and exits. It exits again at a restart.

**Cause.** Two assumptions. The record log took one `EIO` for a bad sector if any of three one-byte probes succeeded. And a repair was taken to be small, so it had no limit by free space; a lost archive filled the disk in the same way.

**Fix.** A failed read is repeated page by page. A page of an archived segment is bad only if nine reads of it fail, while eight interleaved reads of another page succeed (`crates/storage/src/bad_sector.rs`). Independent timeouts do that with a probability of at most 1 in 65,536.

Repairs use only the space above twice `min_free_disk_mib`, as the backfill does. Batches that execution or an index needs are exempt, since the node cannot proceed without them.

**Tests.** `one_failed_read_of_an_intact_archive_is_not_damage`, `random_timeouts_of_an_archive_cost_no_record` and `lost_archive_is_fetched_only_into_spare_disk_space`.

**Cost.** A real bad sector is read nine times. On a nearly full disk, damage stays unrepaired until the log is archived.

**Deleted or renamed since.** `one_failed_read_of_an_intact_archive_is_not_damage`, in 07e753a1.
