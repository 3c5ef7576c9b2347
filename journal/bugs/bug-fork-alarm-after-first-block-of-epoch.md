# A change could still raise a fork alarm for 250 ms

**Found by** `start_of_an_epoch_counts_only_the_validator_that_is_down`, once, on an overloaded host. A model that wrote none of the code explained it.

**Symptom.** Just after a change with one of five validators down, the status said "4 faulty, 2 tolerated", and that the chain could fork.

**Cause.** A peer that has not yet sent a heartbeat in the new epoch is [no fault until that epoch's first block](bug-fork-alarm-at-change.md). The status took the finalized height from a gauge, but the links from the control thread's report, which is up to 250 ms older.
If that report fell between the node's entry and its peers' heartbeats, and the first block followed before the next report, every peer counted as not voting.

**Proof.** A patch made the control thread publish its report right after the entry. The test then failed in 2 of 3 runs with the same finding, and with the fix in 0 of 10.

**Fix.** The report states the finalized height at its own time, and its links are judged by that height.

**Test.** `links_from_before_the_first_block_of_an_epoch_show_no_fault`.

**Remains.** By a reading of the code, the network's very first block can cause the same finding for 250 ms. A report without a finalized height also follows every restart, where it must count.
The expected failure `links_from_before_the_first_block_of_a_network_raise_no_fork_alarm` shows it on a constructed report; no run has.

**Cost.** A validator that misses the start of an epoch is counted up to 250 ms later.
