# A survivor that executed half of the load stopped all payments for 30 s

**Found by** a model that wrote none of the code.

**Symptom.** With f validators down and one slow executor, the network ordered the whole load for 32 s, and then under 5% for 32 s. The settlement lag reached 36 s, and over half of the payments never settled.

**Cause.** The limit on unsettled bytes was 15 s times the lane's dissemination rate. Refusals lower that rate, so the limit fell while it was exceeded. No test had an executor that takes time.

**Fix.** The limit is 5 s times the lane's settlement rate, averaged over 10 s; see [the decision](../admission-by-settlement.md). In one run of the same fault, the lag reached 6.4 s, the worst 10 s ordered 3,189 of 10,000 a second, and every payment settled.

**Test.** `admission_follows_the_slowest_executor_of_the_quorum` in `crates/load-control/tests/closed_loop/main.rs`. Its lag is 7.7 s, and was 33 s.

**Cost.** While nothing settles, commits pause after about 5 s instead of 15, and sooner in a lane whose load has just multiplied.
