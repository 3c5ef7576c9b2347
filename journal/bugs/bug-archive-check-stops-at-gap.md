# The archive check ignored every link above a gap

**Found by** a model that wrote none of the code.

**Symptom.** An operator moved a segment away, and later archived others. The archive hung, and 15 s later `change submit` still removed a member.

**Cause.** The check that runs every second assumed that segments are archived in consecutive order. It stopped at a number that was missing or stayed local, probed nothing, and reported success.

**Fix.** [Another fix](bug-repaired-archive-stays-unavailable.md) covered a missing number, but not a segment that `archive` skips. The check now assumes no order, and lists the segments whenever their directory has changed.

**Tests.** `the_monitor_probes_a_first_archive_above_a_missing_segment` and `the_monitor_probes_the_archives_above_and_below_a_skipped_segment` in `crates/storage/tests/storage/archive.rs`.

**Cost.** For about 3 s after a segment is created or archived, each check lists the directory, and calls `readlink` for the segments from the oldest local one on.

**Deleted or renamed since.** `the_monitor_probes_a_first_archive_above_a_missing_segment`, `the_monitor_probes_the_archives_above_and_below_a_skipped_segment`, in 07e753a1.
