# After one outage, distant correct validators hold the starvation share at its minimum

**Open.** **Found by** a model that wrote none of the code.

**Symptom.** Three of seven validators have a bulk delay of 0.6 to 1.8 s. After an outage of 10 s of a near one, the ledger stays at 1.8 to 2.8 MB/s of the 4 offered. 0.6.0 has the same symptom.

**Cause.** A validator's recovery from starvation advances only while the oldest block that it has not reported is under 500 ms old. That age includes its bulk round trip.

**Fix.** None. Adding the round trip to that limit is untried. The lanes' simulation with the same delays and outage did not show the symptom, so it could not check a fix.

**Test.** `share_recovers_when_distant_validators_request_no_more_old_batches` in crates/lanes/src/starvation.rs is expected to fail. It covers only that rule.
