# A change relied on an archive check that was minutes old

**Found by** a model that read the code.

**Symptom.** After one check that took 2 s, a deleted archive was not reported within the test's 30 s. Meanwhile the node reports no unreadable block, so `change submit` would [remove the other holders](bug-change-counts-validator-with-lost-archive.md) of its blocks.

**Cause.** The check lists every segment, and so pauses for 100 times its duration, up to 300 s. Readiness took its last result for current. It also took a check that had not finished, for up to 60 s, for a success.

**Fix.** A second thread reads the newest segment of each archive every second, without a listing. A node reports `has_unreadable_blocks` unless that check has finished within the last 10 s.

**Test.** `lost_archive_is_reported_soon_after_a_slow_check` in `crates/node/src/operator/archive_check.rs`.

**Cost.** One thread, and one read a second per store and archive. An archive that was lost in the last second, or has hung for less than 10 s, still counts.

**Deleted or renamed since.** `lost_archive_is_reported_soon_after_a_slow_check`, in 07e753a1.
