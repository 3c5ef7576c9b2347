# A change of Δ opened the admission windows

**Found by** a model that wrote none of the code, by reading it.

**Symptom.** After a change of Δ or of the block interval, a validator's limits were at their maximum of 512 MiB for many seconds, so it would not have refused an overload.

**Cause.** The change replaces the `AdmissionWindow`, whose averages assumed that the lane's counters begin at 0. Everything since the node's start was one sample.

**Fix.** The first reading of a counter is the baseline.

**Test.** `new_lane_may_have_the_whole_target_delay_unsettled` in `crates/load-control/src/admission.rs` now begins with 9 GB settled.
