# Controlling the bulk rate by the delay of control messages

## Problem

Under attack on 64 hosts, 2.5-6% of control messages missed Δ, which is a safety fault. The back-off (`control-protection.md`) had one
rate for all bulk data. Cutting it starved the ledger (`many-hosts.md`), so it had gained a threshold of Δ/2, two floors, trials and two
exemptions, and with those it let queues stand. On one machine, with real queues and links overstated by 60%, `a7b8237` shows the same: 5-6% late.

## Design

**One limit per priority, each with its own target.** What makes a cut dangerous is that it hits live data. With nested limits, catch-up can
yield at Δ/10, where a false alarm costs nothing, and live data need not yield before Δ/2. One type (`rate_control/limit.rs`) runs all six limits.

The ideas come from the abstracts and summaries of LEDBAT, LEDBAT++ and cake-autorate, and from a model's knowledge of BBR: a target delay above a
base delay, a multiplicative decrease, a maximum filter on the delivered rate, and a low start for unused traffic. LEDBAT keeps the queue at its target,
so its base delay drifts. This controller drains the queue each time, and only a delay that survives a drain becomes the base.

**The signal.** With 31 liars among 63 peers, a median is only known to lie between the best and the worst honest link. So the liars and one slow honest
host could have throttled everyone, and flooders, whose probes wait behind their receive limit, lie this way without trying. No rank fixes that without letting
them hide a queue. The time from a probe to its echo can only be lengthened by a peer, once a tag prevents guessing, and it includes both own queues. Its minimum over all peers
caps the signal. The cap is weak where the nearest honest peer is farther than the target, or in a small committee, where every echo may wait 75 ms for its probe.

**Grants.** A grant grew by half per round trip, from a reserve that flooders could reduce to a tenth of an equal share. Now a sender reports a backlog, every grant is at least an
equal share, and the rest goes by priority. Grants can therefore add up to twice the rate, until the next measurement. Two designs were rejected on paper. Offering every peer the whole unused rate
needs no round trip, but 63 senders that start together overload the link 63-fold. Strict priority between senders lets a flooder label its data as live and stop every catch-up.

## Tuning in a fluid model

`rate_control/tests/mod.rs` models one uplink with a 300 ms buffer, 120 ms of feedback lag and a capacity of 62.5% of the configured rate. The ledger takes 36%. Noise is exponential,
and is redrawn each period. Each row is one change.

| Change | Before | After |
|---|---|---|
| Delivered rate over 10 s instead of 3, a bounded cut, and no further cut of the estimate per drain. Live backlog with noise of 60 ms, period 400 ms | 12.5 s | 1.4 s |
| Jitter added to the target. Live limit with noise of 60 ms, period 100 ms | 42% | 85% |
| Draining from the recent rate instead of the estimate. Time over Δ after the capacity halves under live overload | 38% | 17% |
| A queue that returns at once lowers the estimate. The same | 17% | 8% |
| An unused limit grows slowly. Time over Δ under a live flood of 1.5 s in every 9 | 6.9% | 1.9% |

What failed:

- The first version cut the estimate at every drain. Noise of 7 ms left catch-up at its minimum of 2%, where 26% was free.
- Twice the jitter, with a filter of two updates, let catch-up keep a real queue of 92 ms under heavy noise.
- Capping the jitter at Δ/2 cut catch-up under heavy noise from 22% to 8%.
- Growth in proportion to all traffic, so that catch-up would return faster, raised the mean queue under noise above 10 ms. Catch-up on real queues was no faster (27 s, as before).

## Real queues

Old (`a7b8237`) and new ran at the same time, on a machine with a load average of 70-380 on 32 cores. Maxima and commit latencies mostly show that load. Both had the bulk plane of `a7b8237`.

`scripts/shared-queue-ledger.sh workloads/shared-queue.toml`: 100 Mbit/s links, 2,504 payments a second offered, two flooders and one validator that catches up.

| `bulk_mbit_s` | Version | Over Δ, % | Payments a second | Commit p99, ms | Catch-up, s |
|---|---|---|---|---|---|
| 160 | Old | 6.19, 0.29, 4.65 | 2,454, 1,981, 2,492 | 1,996, 8,716, 1,160 | 23, 32, 21 |
| | New | 0.00, 0.09, 0.11 | 2,500, 2,022, 2,504 | 1,125, 7,995, 759 | 27, 37, 24 |
| 400 | Old | 7.12, 7.87 | 2,504, 2,504 | 513, 380 | 20, 19 |
| | New | 0.01, 0.00 | 2,433, 2,475 | 1,759, 1,543 | 41, 42 |
| 160, no faults | Old; new | 0; 0 | 2,504; 2,504 | 68; 68 | |

The second pair at 160 ran at the load of 380. A third run of the new version at 400, alone and 20 s long, had 0.32% over Δ and a p99 of 826 ms. Its log shows why commits are slower there:
clients had gathered on one lane, whose direct copies filled the uplink with a queue of only 20 ms. No limit on live data fell, so the lane went on believing in 340 Mbit/s. The slower catch-up at
400 received about twice the ledger's bytes; the fetcher's window follows the total rate and not the catch-up limit, so the likely cause is repeated requests.

`scripts/shared-queue.sh`, with Δ = 50 ms, at the worst receiver. Links have 200 Mbit/s, and 100 in the last two rows, where live data alone exceeds them.

| Links | Old p50; p99, ms | New p50; p99, ms | Old; new lowest bulk rate, Mbit/s |
|---|---|---|---|
| As configured | 0.9, 1.8, 2.1; 12, 22, 179 | 1.0, 1.6, 1.7; 11, 48, 24 | 133, 95, 77; 126, 90, 65 |
| One member at a quarter | 1.3, 6.3, 2.3; 13, 107, 15 | 1.4, 5.6, 2.2; 27, 180, 14 | 42, 30, 42; 42, 34, 42 |
| Downlinks overstated by 60% | 5.9, 4.7, 5.1; 62, 65, 67 | 1.7, 1.7, 1.4; 21, 26, 21 | 127, 131, 159; 123, 81, 149 |
| The same without rate control | | 93, 14, 23; 177, 130, 130 | 166, 110, 139 |
| Uplinks overstated by 60% | 9.3, 9.4, 9.4; 38, 48, 30 | 2.6, 3.0, 2.2; 18, 73, 17 | 151, 113, 143; 103, 70, 89 |
| Downlinks overstated fourfold | 132, 4.7, 186; 205, 196, 204 | 14, 21, 20; 135, 87, 88 | 88, 81, 82; 88, 88, 88 |
| Both overstated fourfold | 88, 38, 23; 165, 76, 34 | 26, 22, 21; 111, 83, 116 | 87, 93, 93; 88, 86, 90 |

## The benchmark's shaper

A shaped link reserved capacity only when its thread ran. With a poll every 20 ms, a backlogged link read 32% of its cap and wrote 24%, so a loaded machine had narrower links
than its workload said. Waiting bytes now reserve from the time at which they began to wait.

## Packets and system calls

Counted with `ss` and `strace` on 16 validators with 34 blocks a second, per link and second: 100 control segments with data and 25 pure acknowledgements; 29 and 4 on the
bulk plane, where each lane seals at most 25 batches. Each plane made about one `sendmsg` per segment and at most one `recvfrom`. So batches are not split at this load, and probes rarely travel alone. On the control thread,
`sendmsg` took 20% of the samples, `recvfrom` 5%, and the `epoll_wait` after each `ppoll` 1.4%. Nothing was changed: what remains is the protocol's own messages.

## Telling a queue from other delays

The total limit kept every cut, so [recurring spikes lowered it without end](bugs/bug-control-delay-spikes-lower-the-limit.md). Restoring the estimate unless the queue had grown quickly, as the lower priorities do,
had failed three tests: a link that is a few percent too slow builds its queue slowly.

The signal is the end of the delay. The queue of a steady link is the integral of the excess traffic, and a cut of 8% per update drains it over several updates. A spike ends in one.
So does the backlog of a host whose CPU time returns, and its capacity says nothing about the next second either. The start is no signal: a first burst fills a buffer in one update too.

The model gained probes that wait in the queue, downlinks, and buffers of 2 s. The first two columns are the geometric mean and the maximum of the longest live backlog, in seconds. The last two are the time in which the own queue exceeds Δ under a lasting overload.

| Rules | 48 patterns of spikes and noise | 36 hosts that are slow for 40% of the time | 24 narrow links, % | Narrow links with spikes of 70; 100; 150 ms, % |
|---|---|---|---|---|
| A drain continues while the delay falls. All later rows include this | 8.9; 109 | 10.6; 138 | 14.5 | 1.7; 4.0; 4.7 |
| An abrupt end restores the estimate | 0.13; 0.8 | 3.0; 23 | 14.8 | 11; 19; 38 |
| The same, but 8% less if the delay was 10 ms or more before the spike | 0.36; 96 | 4.1; 56 | 14.5 | 1.8; 7.3; 14 |
| The same, but 8% less if it had risen three times in a row | 0.13; 0.8 | 3.1; 23 | 14.8 | 1.8; 7.3; 23 |
| And the mean rate of a drain of over 1.5 s caps the estimate | 0.13; 0.8 | 6.1; 71 | 7.9 | The same |
| Instead, of over 2.5 s | 0.13; 0.8 | 3.3; 23 | 7.8 | The same |
| **And two gradual queues within 10 s lower the target by 30%** | 0.14; 3.2 | 3.3; 23 | 0.2 | 1.3; 1.8; 10 |

A threshold on the delay before a spike fails under noise, whereas independent noise of any size rises three times in a row in only one case of 24. A lower target after a single queue failed two older tests.

The slow hosts of that table were a wrong guess. Logs of 22 real ones then showed a delay of 20 to 70 ms for many seconds, with smooth excursions of up to 560 ms that went on although the limit was cut to a few percent.
Few of those end abruptly. The model replayed each log in a loop, on a host that reads less while its delay is long; the logs lack the real rates, so that part is still assumed.

| Rules | Longest backlog, geometric mean; maximum, s | Mean limit, % | Time over Δ after a link narrows for good, s |
|---|---|---|---|
| Release 0.6.0 | 0.37; 17 | 62 | 6.9 |
| The last row above | 0.44; 24 | 60 | 4.3 |
| And an unused limit grows quickly, unless a steady link has queued in the last 10 s | 0.44; 24 | 65 | 4.3 |
| And a delay that begins below 85% of the delivered rate restores the estimate, unless it has recurred | 0.40; 15 | 74 | 6.1 |
| And a drain continues only while the delay falls steadily | 0.38; 11 | 74 | 6.1 |
| **The same with 20 s instead of 10** | 0.39; 11 | 73 | 6.1 |

So the second signal is the rate at which the delay begins: a steady link does not queue traffic that it has just exceeded. On such hosts, the gain is the room for catching up, and not a shorter backlog during the excursion.
The lower target of narrow links is sometimes applied to them too; without it, the mean backlog was 0.35 s instead of 0.40.

On real queues, old and new ran at the same time, at load averages of 60 to 300. No difference exceeded the variation between runs:

| Script | Before | After |
|---|---|---|
| `shared-queue-ledger.sh` at 400%, control messages over Δ | 0.06, 0.26, 0.28, 0.35, 0.38% | 0.10, 0.16, 0.58, 0.67, 0.73% |
| The same at 160% | 0.10% | 0.30% |
| `shared-queue.sh both` at 400%, 5 members, p99 with Δ = 50 ms | 64, 77 ms | 30, 75 ms |
| `shared-queue.sh downlinks`, the same | 88, 93 ms | 81, 83 ms |
| `shared-queue-readers.sh` | | Passed |

That was before the replay. With its rules, the first row had 0.16 and 0.26% beside 0.12 and 0.14%, the third 24 and 34 ms beside 76 and 93, and the fourth 75 to 144 ms in nine runs beside 66 to 124.
In two logs of the fourth, the tail came from the probe after the first cut, and later queues peaked at 33 to 60 ms.
Four more runs of the first row, with the earlier rate control and grants by peak rates, had 0.16 to 0.69%.

## A host that starves when the load begins

On a host with 57% steal, the total fell to 8% in the load's first second, and took 8 s to regain the ledger's rate. Later the same noise caused no cut. The target includes the jitter, which was a mean over 10 s, and an idle host has none.
The total now also uses twice the median of the last nine updates. The model replays the recorded delays of such a host from 46 starting points:

| Jitter | Backlog of live data in ms: median; 90%; longest |
|---|---|
| The mean of 100 updates | 381; 1,923; 2,404 |
| **Or twice the median of 9** | **166; 674; 1,119** |

With the median of 5 or 7, a queue after the capacity halves exceeded Δ. Behind real queues, three runs had 0, 309 and 0 late messages, against 46, 53 and 88.

## Late messages during a catch-up

**Behind an overstated link with a deep queue,** the late messages do not come from the start of catch-up. The returning validator has a backlog of *live* batches, so cuts of the background rates change nothing. Its total regrows past the capacity about every 3 s, and each queue peaks near 90 ms.
A target of 0.3 to 0.5 times the usual one on a narrow link lowered those peaks from 79-90 to 49-78 ms in the model, but raised the first peak of a repeated flood above 120. Applying it after one queue instead of two gave a starved host backlogs of 4 to 7 s. Neither was kept.

Instead, **no limit grows while the delay has risen in two consecutive updates.** Growth used to slow only with the delay's height, and so steepened each queue until it reached the target. The model's peaks fell to 51-79 ms. Also lowering the limit by the slope did better there, but held back a starved host.
In four simultaneous pairs of runs behind real queues, on a busy machine, the late messages fell from 171, 161, 238 and 117 to **14, 0, 21 and 43**, and catch-up took as long as before. The last pair was overloaded.

**On 64 hosts,** while 31 caught up, the survivors sent 175 to 195 MB/s instead of 80, and the others received as much. `bulk_mbit_s = 2000` allows that, but the hosts' packet path barely carries it.
Up to 24 validators were untimely, most of them with about 1% of their messages, and the median limit stayed at its maximum. The controller takes the *lowest* recent delay of the *median* link, so it cannot see spikes on single links.
A slower start would not help, since the count rose for ten seconds at a constant rate. A signal from each link's highest delay might, but liars must be unable to raise it, and it was not built.

## Open

- Live data that alone exceeds an overstated link peaks above Δ in its first cycles. With Δ = 50 ms it does in each, since the filter and the feedback take 400 ms whatever Δ is.
- A sender that ignores its grant is not restrained. Reading more slowly would bound only its average, since socket buffers admit bursts.
- A delay over Δ/2 with another cause still lowers the limit while it lasts, and holds live data back by up to a second (model).

## Figures behind real queues

`scripts/shared-queue-ledger.sh workloads/shared-queue.toml` runs 8 validators behind real 100 Mbit/s FIFO queues, with Δ = 100 ms,
while two of them flood and one catches up. These figures are from one busy 32-core AMD EPYC machine, whose load adds to every delay.

| `bulk_mbit_s` | Runs | Control messages over Δ | Longest delay |
|---|---|---|---|
| 160 | 3 | 0.00-0.11% | 60-242 ms |
| 400 | 3 | 0.00-0.32% | 74-397 ms |

`scripts/shared-queue-readers.sh` fails if 64 log readers make control messages late or hold up payments. One run on real 100 Mbit/s FIFO queues,
with Δ = 100 ms, on a busy 32-core machine:

| Validators | `bulk_mbit_s` | Control messages over Δ | Longest delay | Commit p99 |
|---|---|---|---|---|
| 3 | 100 | 0.00% | 32 ms | 75 ms |
| 3 | 400 | 0.00% | 74 ms | 195 ms |
| 7 | 100 | 0.00% | 36 ms | 281 ms |
| 7 | 400 | 0.00% | 80 ms | 336 ms |
