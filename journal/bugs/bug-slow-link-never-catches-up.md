# A validator on a slow link stayed half a minute behind

**Found by** a model that wrote none of the code.

**Symptom.** Without any fault, a validator with links of 1 to 3 s and 1.4 times the ledger's rate fell 30 s behind, although it received more bytes than the ledger had.

**Cause.** There were two.

1. The receiver reserved 1.5 times its recent rate for every peer. On this link, that left the hot lane's owner less than its lane's rate, so its send queue grew.
2. That queue had no deadline. The receiver fetched what waited in it, and the duplicates took the rate with which it could have drained.

**Fix.** A peer below the equal share, which it may use in any case, reserves 1.125 times its rate. A peer whose send queue has been congested for 4 s gets no pushes until it has drained, and fetches those batches once.

| Tried, with the case's script on a busy machine | Lag after 100 s |
|---|---|
| Duplicates lower the fetch rate | 31 s |
| No pushes after 0.5 s of congestion | 30 s: the first grant takes a round trip of 2 to 6 s, so a quarter of the log had to be fetched |
| The smaller reservation, with 0.5 s | 20 and 66 s |
| The smaller reservation alone, or with a lower fetch rate | 20 to 39 s |
| The smaller reservation, with 4 s (chosen) | 3 and 3 s |
| The same, and duplicates lower the fetch rate | 3 and 3 s, so that was left out |

**Tests.** `hot_lane_gets_its_rate_on_a_link_that_is_a_fifth_faster_than_the_ledger` in `crates/network/src/grant.rs`, and `pushes_to_a_validator_on_a_narrow_link_do_not_queue_without_bound` in `crates/lanes/tests/lagging.rs`. Each fails without its half of the fix.

**Cost.** While one peer has a backlog and the small ones all grow at once, the grants overshoot the paced rate by more than before, until the next measurement.
