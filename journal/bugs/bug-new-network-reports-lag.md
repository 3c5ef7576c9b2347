# A new network briefly reported its validators as lagging

**Found by** CI, in one run of `healthy_network_has_no_finding_in_any_sample_and_raises_no_alert`.

**Symptom.** Just after a new network had been healthy, a validator reported that two of its three peers had yet to catch up, and that the fault tolerance was exceeded.

**Cause.** The [fix for `--check-stop`](bug-check-stop-passes-during-catch-up.md) reports a lag until a node's first lease, except until the first block of an epoch. A new network gets its first lease only after that block, so the flag went off, on and off again, and the peers saw it up to a second later. Between the first block's finality and its execution, the lag was also measured from the genesis state's timestamp of 0.

**Fix.** The exemption also covers the blocks that an idle leader proposes within the progress timeout. No client is served before the first lease, so those blocks are idle ones, and a log that short cannot put a node behind.

**Test.** `first_blocks_of_a_network_are_no_lag` in `crates/node/src/operator/diagnosis/tests.rs`.
