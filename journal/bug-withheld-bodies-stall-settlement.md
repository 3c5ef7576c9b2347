# Withheld bodies delayed settlement for as long as the attack lasted

**Found by** a model that wrote none of the code. **Partly fixed.**

**Symptom.** Five of eleven validators delivered their lanes to one honest holder. The others fell behind without bound, and after 60 s no payment settled for 34 s.

**Cause.** A block that only a quorum reported counted as spread at 60% of the paced rate. One or two holders spread 15 to 35%.

**Why there is a cost.** A holder sees the same messages whether the f others starve, or are Byzantine and imitate that. So a bound on the backlog in the first case is a cap on throughput in the second.

**Fix.** An urgent request for a batch that was finalized over 2 s earlier lowers the rate to what the reporters beyond f can serve (`crates/lanes/src/starvation.rs`). It returns over a minute.

| Tried | Result |
|---|---|
| Any urgent request of a validator that reports lag | Free riders, which ask for the newest batches, capped the ledger; five tests of `budget.rs` failed |
| 15% per holder | With 32 validators and two holders, the lag still grew |
| The full rate again after 5 s | The attack gains a new lead each time; replaced by the slow return |
| Forgetting a source's declines when it delivers | No effect on the stalls below |

**Tests.** `lag_behind_withheld_batches_stops_growing` in `crates/lanes/tests/lagging.rs`: with 7 validators, the lag was 15 s after 45 s and rising before the fix, and stays below 8 s for a minute with it. In the case's script the first payment settles 4 s after the attack.

**Still open.** With 32 validators on links of 2 Gbit/s, the victims fetch as many bytes as are ordered, but one block waited for 18 s. Windows are released by whole blocks, so a large block begets the next, and its last batches appear to lose against the requests for later blocks; that was not confirmed. `false_reports_of_progress_do_not_let_byzantine_lanes_outrun_two_holders` in `crates/lanes/tests/load.rs` requires that the backlog stops growing, and is expected to fail.

**Cost.** f Byzantine validators that imitate starvation can hold the ledger to 10% of the paced rate for odd n, and 20% for even n; before, 60%. One truly slow validator lowers it only for n = 3, to 45%.
