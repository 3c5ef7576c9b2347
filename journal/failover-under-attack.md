# Failover when an attack begins

**Problem.** On 64 hosts with 31 Byzantine validators, the slowest 1% of the payments of 0.5.0 spent 585 ms in failover. Every copy that was sent to a censor before its demotion waited for its own timeout.
Censors of few payments were never demoted. With spare capacity the effect is small: 32 validators of 0.5.0 on one busy machine, 15 of them Byzantine, had a p99 of 352 ms in the worst second, at 5,000 payments a second.

**Method.** The closed-loop test of [overload-signal.md](overload-signal.md), in virtual time, with seeds 0 to 4. Each cell has the median commit p99 over the run, and the longest settlement of all seeds, in ms. Nothing here was measured on hosts.

| Change | 31 of 64 censor all | 31 of 64 censor half | 7 of 16 censor 1% | 7 of 16 censor a quarter, and all lanes stall |
|---|---|---|---|---|
| None | 683; 1,022 | 657; 1,228 | 255; 1,383 | 1,068; 2,662 |
| A. Demote by a minute's history of skipped copies | 683; 1,022 | 657; 1,228 | 254; 1,179 | 733; 2,263 |
| B. A demotion hedges the other copies there | 594; 1,035 | 485; 1,268 | 255; 1,383 | 1,039; 2,641 |
| C. The second hedge has 4 copies, not 2 | 683; 1,022 | 660; 1,228 | 255; 1,061 | 1,006; 2,137 |
| The second hedge has 8 copies | 683; 1,022 | 661; 1,272 | 255; 1,134 | 1,039; 2,128 |
| **A, B and C** | 594; 1,035 | 486; 1,266 | 255; 1,029 | 729; 2,333 |

**What failed.**

- Eight copies exceeded the bound of 5% duplicates in three seeds of the last scenario. The chosen rules just exceed it in one, where 0.5.0 had at most 4.5%.
- A first demoted independently of the scores. Both together left fewer than a majority in use. A censor now ranks last in the median of the scores.
- B first applied to every demotion. At 90% of the capacity it moved the queue of an overloaded correct lane to the next one, which failed a test, and it added about 100 ms under overload. It now requires that the validator's last commit was timely.
- [client-failover.md](client-failover.md) had dismissed B, since the first payments of a fault set the p99. That holds for the p99 of that second, but not for that of a run.

## Hedging a skipped copy early

**Problem.** A payment whose first hedge met another censor waited for two timeouts and a commit, which is just over a second. But a validator that censors only some payments gives itself away sooner, by committing a later copy.

**Method.** The same closed loop. Each cell has the median commit p99 in ms, and then the number of commits over a second in all seeds together. The columns have 5, 10, 30 and 5 seeds.

| Change | 31 of 64 censor half | 31 of 64 censor 1% | 7 of 16 censor 1% | 7 of 16 censor a quarter, and all lanes stall |
|---|---|---|---|---|
| A, B and C above | 486; 292 | 283; 766 | 254; 6 | 729; 1,277 |
| D. The second hedge leaves when both copies are skipped | 480; 143 | 283; 137 | 254; 1 | 693; 996 |
| and has 8 copies then | 505; 144 | 283; 69 | 254; 0 | 693; 1,223 |
| and the first hedge leaves early too | 482; 93 | 283; 6 | 254; 0 | 646; 702 |
| and that one has 2 copies | 468; 51 | 284; 5 | 254; 0 | 643; 731 |
| One early copy and then 8, without scoring the skipped copy until another commits | 626; 792 | 282; 16 | 254; 0 | 649; 998 |
| **One early copy and then 8, with the two guards below** | 493; 164 | 285; 8 | 254; 0 | 644; 820 |

Validators that censor everything skip nothing, so that scenario stayed at 594 ms. Two copies in the first hedge exceeded the bound of 5% duplicates in the last scenario.

The guards are for real clients, which the simulation does not model. An answer from the log no longer counts as a later commit. And the copy must be late by a margin of progress time, since a client that was paused handles its answers in any order.

On 64 hosts with a mean steal of 17%, these rules hedged 2.8% of the payments, which is all that the tokens allow. No run of the earlier rules had that much noise. Reserving half of the tokens for late copies was then tried in the closed loop:
the last column went back to 739 ms and 1,078 commits, so it was dropped.
