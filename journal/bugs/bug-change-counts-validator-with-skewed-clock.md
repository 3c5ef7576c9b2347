# A change counted on a validator with a skewed clock

**Found by** a model that wrote none of the code, at f416cba.

**Symptom.** With one of three clocks 2 s off, the suspension of another validator was accepted, and payments stopped.

**Cause.** The readiness check had a list of faults of its own, shorter than that of the monitoring. It compared clocks only if the change lowered their bound.

**Fix.** A node derives its `Readiness` from the report that `vatrena status` shows. A match without a wildcard classifies every finding, so a new one cannot be forgotten.
Links are reported as measurements, and `change submit` requires a quorum whose members have control links, bulk links, clocks and delays within the next epoch's bounds.

**Rejected.** Counting the monitoring's `MemberState`: it is relative to the present bounds and the present majority, so it would refuse the change that raises a bound, and a Byzantine report could exclude others.

**Tests.** `change_whose_quorum_needs_a_skewed_clock_is_refused_unless_it_raises_the_bound`, and `crates/cli/src/commands/change/readiness/tests.rs`.

**Cost.** `GetStatus` runs the diagnosis, at most every 20 ms, and its response has one entry per validator. A fault that begins after the check still stops payments until it is corrected.
