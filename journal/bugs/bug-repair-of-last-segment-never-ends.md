# An idle node reports damage after it has repaired its last segment

**Found by** reading the code.

**Symptom.** `store_damaged` stayed until the node sealed another segment.

**Cause.** A repair makes the next segment suspect, and the search did not end if there was none.

**Fix.** The search ends above the sealed height.

**Test.** `the_repair_of_the_last_segment_ends_the_damage` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** None.
