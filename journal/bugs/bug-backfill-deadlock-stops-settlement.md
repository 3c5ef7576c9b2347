# A backfill deadlocked when the quorum needed that validator

**Found by** a model that wrote none of the code.

**Symptom.** The gap stopped shrinking, and no payment settled again, also after restarts.

**Cause.** The validator waited for certified results that could not exist without its own signature. Those requests always went first and took every slot, so the old records, which complete its index of ids, were never requested.

**Fix.** The ranges take turns: the live heights go first in every other turn, and the repairs and the backfill share the rest.

**The pause itself remains** while more than n - q validators lack a complete index or are stopped, which exceeds the tolerated faults. Fewer than q validators then know whether an id is used. The others could sign only on their word, and for odd n, where q = f + 1, all of those may be faulty: an id could settle twice. The pause ends with the backfill.

**Tests.** `heights_that_no_source_has_do_not_starve_a_later_range` in `crates/replica/src/state_transfer/tests/records.rs`.

**Cost.** During a backfill, a request for live results may wait for one more turn.
