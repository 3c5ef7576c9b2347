# Admission control and retries

**Problem.** At twice the saturation rate, throughput must hold, refusals must be quick and memory bounded. The bottleneck can be
any validator's CPU, link or disk, so no local queue length measures it.

**Test.** `local` with 5 validators, 500 clients and `bulk_mbit_s = 20`, for 15 s. The link cap puts saturation near 2,700 payments a
second whatever else the machine is doing. One run each.

| Server | Client | Offered/s | Committed/s | Dissemination p50 | Repeats in the log | Refusals | Longest wait |
|---|---|---|---|---|---|---|---|
| Refuse while the oldest own batch is older than 1.7 s (b7f0c72) | Back-off per payment | 4,000 | 2,669 | 441 ms | 18% | 10,105 | 24.9 s |
| The same | The same | 10,000 | 3,638 | 3,353 ms | 1% | 111,485 | unresolved |
| Window, intervals without settlements ignored | The same | 4,000 | 2,743 | 138 ms | 4% | 13,014 | 21.4 s |
| The same | The same | 8,000 | 2,775 | 1,234 ms | 3% | 92,395 | unresolved |
| Window, time-weighted (64e6de1) | The same | 5,500 | 2,642 | 216 ms | 2% | 76,212 | 35.4 s |
| The same | One queue per group (c8a861d) | 5,500 | 2,608 | 372 ms | 3% | 6,339 | 19.3 s |

"Unresolved" is expected at those rates: the backlog exceeds the 30 s that the benchmark waits. Throughput never collapsed, with any
option; the second row is higher than the rest for a reason that was not investigated. What differs is the queueing.

- **Age is a late signal.** Until the oldest batch is 1.7 s old, everything is admitted, and a backlog of retries arrives far faster
  than the offered rate. A window in bytes, settlement rate times target delay, acts on the first transaction beyond it.
- **Wrong guess:** that queueing inflated the measured bulk round trip, and with it the limit. Polled during overload, the round trip
  stayed at 60 to 118 ms. The first window was too large because it ignored intervals without settlements, and an overloaded node
  settles in bursts.
- **Back-off per payment is last in, first out.** New payments retry often and old ones rarely, so the first ones refused waited
  longest. One queue per group, ordered by age, cut the longest wait to about backlog / capacity, and refusals twelvefold.
- **A total outage polled.** With all 7 validators killed for 3 s at 20,000/s, clients made 931,588 retries. Sending those payments
  to the same queue, and releasing one at a time until a validator answers, left 2,650; the longest wait went from 4.2 to 3.9 s.

**One window let liars throttle commits.** The first window covered admission to settlement. In `local-byzantine` at 20,000/s, withheld
bodies push settlement toward 1 s, so it closed although commits were fast: 12,744 and 60,883 refusals with seeds 1 and 2, and longest
commit waits of 2.3 and 3.8 s. With one window for commits and a three times longer one for settlements: 649 and 1,221 refusals, and
0.46 and 1.6 s. The machine was less oversubscribed in the later runs (2 against 3 to 4 runnable threads waiting per validator), and
they include changes to other parts, so not all of that is this change. The overload test then gave 3,554 commits a second and a longest
wait of 9.5 s at 5,500/s, with fewer bytes sent per payment.

**Cost.** A sudden 3 s delay of all bulk traffic looks like overload until the round trip has been measured. Commits then took up
to 4.8 s instead of 3.2 s, for the first 7 s (5 validators, 3,000/s).

## The window of a mean lane

When 31 of 64 validators were killed on hosts, clients moved to idle lanes, whose windows were at the minimum: one of them refused 9,828 of 21,984 submissions in a second.
Commit e86eb8ee gave every lane at least the window of a mean one, from the ledger's rate and the number of connected validators. The next commit removed it.

The closed loop had 64 validators at 75% of their capacity. 31 crashed, ordering paused for 400 ms, and dissemination and ordering then took 200 ms longer each. These are six seeds.

| Window | Commit p99, ms | Longest wait, ms | Refusals |
|---|---|---|---|
| From the lane's own rate | 725 to 757 | 861 to 896 | 663 to 778 |
| At least a mean lane's | 704 to 729 | 861 to 866 | 394 to 549 |

The gain is 3%, since a refused payment is admitted elsewhere within a round trip. With it, `seven_of_sixteen_attackers_cost_little_more_than_a_crash_near_capacity` also missed its bound by 1 ms.
Its two runs on hosts both had survivors with half of their CPU time, which hid any effect.
