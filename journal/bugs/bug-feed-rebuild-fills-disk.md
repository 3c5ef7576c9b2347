# After a lost archive, the rebuild of the feed index filled the disk

**Found by** a model that wrote none of the code, at 615113b. [An earlier fix](bug-low-disk-feed-index-not-rebuilt.md) had caused it.

**Symptom.** A node whose log was larger than its disk lost its archive, and had a gap in its feed index. It fetched the lost batches until it exited with a full disk.

**Cause.** A required repair was assumed to be small, and had no lower bound on the free space. That fix made every batch of the feed index required.

**Fix.** Every repair has a priority, and each priority a bound (`DiskSpace::get_repair_bytes`). The feed index leaves `min_free_disk_mib` and a margin. Execution and the sequence index, which made the same assumption, leave the margin.

**Test.** `feed_rebuild_after_a_lost_archive_waits_for_disk_space` in `crates/cli/tests/storage.rs` fails without the bound. The bound of required repairs has no test of its own.

**Cost.** On a nearly full disk, a rebuild or a replay that needs a lost batch waits for `archive`.
