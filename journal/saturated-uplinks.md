# Dissemination on saturated uplinks

Only option C below is in the code. Commit 2c9b3b40 has the design B, which [was reverted](#why-b-was-reverted).

## The problem

The simulator's overload test offers seven validators 5,280 payments a second on links of 4,400, and requires 3,520 in each second. That held in 38 of 64 seeds, and the dip was in the first full second.

A trace of every uplink showed the cause. Admission allows about 450 ms of queue, but the lanes had nowhere to keep one. An owner sent each burst at once, with two direct copies, and left the others to relays that were equally full. They shed about 1,000 copies a second each.
The targets fetched those a round trip later, acknowledged nothing of the lane meanwhile, and got up to 15% of their bytes twice. The assumed initial rate also made the admission windows up to twice too large, so the busiest lanes built a long queue, and clients left them for a second.

## The options

Goodput is the mean of the four full seconds of overload. The samples differ, and the small ones only rank the options.

| Option | Seeds within the bounds | Goodput | Worst second |
|---|---|---|---|
| Before | 38 of 64 | 4,060 | 2,998 |
| Later fetches, and later shedding | 3 of 8 | 3,997 | 3,002 |
| A smaller admission window at all times | 11 of 12 | 4,149 | 3,496 |
| Own batches wait for the uplink, with the same routes | 2 of 6 | 3,859 | 2,857 |
| Only direct copies, without waiting | 0 of 8; answers starved | 4,290 | 2,734 |
| A. Own batches wait for an idle uplink, and only relays with spare capacity are used; with C | 1 of 40 broke the settlement bound | 4,555 | 3,671 |
| B. The same up to 85% of the paced rate, alone | 11 of 16 | 4,025 | 3,256 |
| **C. The initial rate has a weight of 5%, alone** | **14 of 16** | **4,071** | **3,405** |
| B and C | 62 of 64 | 4,128 | 3,364 |
| B and C, from a ledger rate of two thirds of the paced one | 22 of 24 | 4,096 | 3,416 |
| B and C, from 60% (2c9b3b40) | 63 of 64 | 4,138 | 3,372 |

The rows of A and B without a threshold apply from 53%. That failed two tests of `crates/lanes/tests/budget.rs`, in which attacks fill the uplinks and a hot lane needs its relays.

With B and C, the median of a run's longest wait for settlement fell from 2.8 to 1.7 s. The remaining figures have the threshold of 53%. Four validators commit 4,804 instead of 4,449 a second at 1.6 times the link rate. At twice the link rate, the worst second of four seeds rose from 3,212 to 4,044. At three quarters of it, the commit p99 is unchanged; with a Zipf exponent of 2, it is 153 to 213 ms instead of 145 to 173.

A is faster because an owner does not receive its own lane, so the ledger can exceed the link rate. A validator that its clients had left then could not receive it, and settled 4.9 s late.
A also empties the backlog before the test's last bounded second, which then has too few payments. Another model confirmed that, and checked a replacement that accepts an empty backlog. B does not need it, so the bounds are unchanged.

A first version counted the spare capacity of a validator that was idle, and so was never chosen as a relay. Its copies went to full relays, and it starved. B counts only the relays that can be chosen.

Under B, a lane keeps its two thirds of the uplink whatever other traffic there is, so Byzantine peers cannot make it wait longer than that rate implies.

## Why B was reverted

B was chosen on the simulator alone. A model then ran it on real processes: 8 validators on links of 45 Mbit/s, at 2,800 payments a second, which is 72% of their capacity. B was worse in each of three seeds.

| Workload | Before | B and C (2c9b3b40) | C alone (one run) |
|---|---|---|---|
| No fault, commit p99 | 167 to 184 ms | 632 to 757 ms | 181 ms |
| One validator with `reflect_batches`, commit p99 | 522 to 594 ms | 1,529 to 2,705 ms | 566 ms |
| Overload, settlement p99 (one run) | 2.7 s | 1.5 s | Not run |

B's threshold of 60% is below loads that the links can carry. It also did not clamp the spare rate that a relay claims, so one Byzantine relay could inflate the relays' capacity. The simulator had shown an unchanged commit p99 at three quarters of the link rate.
A gain under overload does not justify that cost below it. A further attempt needs a clamp, and both workloads on real processes.

## What remains

- Full relays [still shed copies](bugs/bug-full-relays-shed-copies-under-overload.md). `load_beyond_the_links_keeps_goodput_in_every_seed` is an expected failure, and the overload test has its original seed and bounds.
- In the first second, clients still demote up to three validators whose queues grow first. Halving the window's queue delay raised the worst second of 24 seeds from 3,581 to 3,775, but failovers need that window. Admission would have to know when the uplinks are full.
- With B and 16 validators, goodput is 3,702 instead of 3,757 (three seeds), and the longest wait 2.2 to 2.8 s instead of 3.5 to 3.9. A share of (n − 1) / n instead of 85% would probably suit large committees. It was not run, and nothing here ran on hosts.
