# Damaged headers are fetched without spare disk space

**Fixed in 0.6.0** by deferring the old headers for which nothing waits. The test passes. The rest describes 0.5.0.

**Found by** a model that wrote none of the code.

**Symptom.** A node with 900 kB of damaged headers started with 500 KiB free, listed 810 headers for fetching, and exited with a full disk.

**Cause.** The pass lists the first damaged header for fetching before it measures the disk space, and the header fetcher requests the whole chunk without measuring it. According to the code, the reads of neighboring headers then list the next chunk.

**Fix.** None yet. Without spare disk space, the fetcher should repair only the headers that execution or an index needs.

**Test.** `damaged_header_is_not_fetched_without_spare_disk_space` in `crates/cli/tests/change_guards/known_damage.rs`, expected to fail.
