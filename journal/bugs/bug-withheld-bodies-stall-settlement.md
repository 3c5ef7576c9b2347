# Withheld bodies delayed settlement for as long as the attack lasted

**Found by** a model that wrote none of the code.

**Symptom.** Five of eleven validators delivered their lanes to one honest holder. The others fell behind without bound, and after 60 s no payment settled for 34 s.

**Cause.** A block that only a quorum reported counted as spread at 60% of the paced rate. One or two holders spread 15 to 35%.

**Why there is a cost.** A holder sees the same messages whether the f others starve, or are Byzantine and imitate that. So a bound on the backlog in the first case is a cap on throughput in the second.

**First fix.** An urgent request for a batch that was finalized over 2 s earlier lowers the rate to what the reporters beyond f can serve (`crates/lanes/src/starvation.rs`). It returns over a minute.

| Tried | Result |
|---|---|
| Any urgent request of a validator that reports lag | Free riders, which ask for the newest batches, capped the ledger; five tests of `budget.rs` failed |
| 15% per holder | With 32 validators and two holders, the lag still grew |
| The full rate again after 5 s | The attack gains a new lead each time; replaced by the slow return |
| Forgetting a source's declines when it delivers | No effect on the stalls below |

**What remained.** With 32 validators, single blocks still waited 18 s. Runs in virtual time, with the traffic of each validator by cause, showed five causes. The suspected competition of later blocks needed no fix.

| Cause | Measured before | Fix |
|---|---|---|
| Windows of a second of the link rate were ordered in one block, whose batches a validator fetches one range after another | Blocks of 0.65 s of the link; lags of 5 to 13 s | The windows shrink with the rate |
| The rate grew by 10% per holder, but four holders do not spread twice as much as two | 32 validators, 4 holders: 2.5 s, rising to 6 s after 40 s | Beyond the holders of a quorum, only what they can serve directly counts. The starving validators are counted by their requests |
| An owner that sent over 1,024 batches ahead displaced its ordered ones from the holder's recent batches, which were then served last | The victims' rate fell from 34 to 16% of the link in a minute | A batch counts as recent when it is held or finalized |
| Up to an eighth of the validators could lag without any limit, although settlement may need them | 16 validators, 2 victims: 9.4 s after a minute, and rising | Any lagging validator limits the ledger to 60% |
| An owner stopped pushing to a backlogged validator, and counted the Byzantine ones as its quorum | The holders' own lanes stopped for the rest of the run | It pushes to one that keeps up with the lane's finality |

A batch's age counts from a quorum's report, not from finality, so that slow links everywhere do not shrink the windows.

**Result.** With 3 to 64 validators, 1 to 8 holders and attacks of up to two minutes, the lag peaked at 3 to 9 s, and otherwise stayed between 1 and 6 s. The bound is measured, not proven:
10% per holder relies on the victims serving each other.

**Tests.** `false_reports_of_progress_do_not_let_byzantine_lanes_outrun_two_holders` in `crates/lanes/tests/load.rs`, and in `lagging.rs` `lag_behind_withheld_batches_stops_growing`,
`batches_sent_far_ahead_do_not_demote_the_answers_for_ordered_ones` and `lane_reaches_a_backlogged_validator_that_its_quorum_needs`. Each failed before.

**Cost.** f Byzantine validators that imitate starvation can hold the ledger to 10% of the paced rate for odd n, and 20% for even n; in 0.4.0, 60%. One validator that lags, or reports so, holds it to 60%,
which in 0.4.0 took over an eighth of them; for n = 3, to 45%. When the windows shrink, honest lanes wait for the blocks before them: up to 8 s.

**In 0.8.0,** [result certificates release the windows](../certified-windows.md), which replaces this fix.
