# The repair of result records stalled after a race with a reader

**Found by** a model that wrote none of the code.

**Symptom.** After a lost segment, some records stayed unrepaired until a restart.

**Cause.** A slow read listed a height as corrupt after its repair, and only another write could remove it. That height took the one request of its group. A remounted archive left such heights too.

**Fix.** Any successful read removes the height, and the fetcher reads it when an answer arrives. Consecutive corrupt heights share a request, and the ranges [take turns](bug-backfill-deadlock-stops-settlement.md), so one that no peer has blocks no other request.

**Tests.** `a_value_that_is_readable_again_needs_no_repair` in `crates/storage/tests/storage/archive.rs`.

**Cost.** One uncontended lock per read of a record.
