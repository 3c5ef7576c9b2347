# An unmounted archive made damaged result records count as repaired

**Found by** a model that wrote none of the code.

**Symptom.** A node started 4 s before its archive was mounted. All 37 damaged result records there counted as repaired, and `damaged_data` was absent until a later pass.

**Cause.** The recheck treated any `Ok` from `get_record` as a repair, but an unavailable archive yields `Ok(None)`.

**Fix.** A result record is cleared only if it was read intact, or if the store no longer has its height.

**Test.** `damaged_result_record_stays_reported_while_its_archive_is_unmounted` in `crates/cli/tests/change_guards/known_damage.rs`.

**Cost.** The record stays reported while the archive is unavailable. [As for a batch](bug-known-damage-in-unmounted-archive-not-fetched.md), the scan does not request it from peers until the archive is mounted.

**Untested lead.** By reading, 4,096 such records fill the table of unrepaired damage until the archive returns, so a damaged batch or header would not be tracked meanwhile.
