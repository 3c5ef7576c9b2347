# Result certificates release the lane windows

## The problem

In 0.7.0, the windows drained at a rate that followed the validators' reported heights and their requests for old batches. Nobody can verify either. So f validators could hold the ledger to 10 or 20% of the paced rate at no cost, and correct validators on slow links held it back too.

The benchmark had no such lie, so commit 97364da6 first added the behavior `false_starvation`. That commit is the baseline below.

## What no rule can do

A quorum of 33 proves two correct holders. They see the same messages whether correct owners spread their batches and 31 validators feign lag, or 31 owners deliver only to them and the others really lag. So either liars can lower the rate, or withholders can make their victims' lag grow. Release 0.7.0 chose the first. A report is free, while withholding takes real bytes, so the windows now choose the second. [The three rules](../docs/lanes.md#flow-control) follow from that.

## On real processes

Times are in ms. On one machine, each figure is one of three alternating runs on 32 cores, beside two other workloads. On 64 hosts, each is one run, and the later build also had the other changes of that day.

| Workload | | 97364da6 | Certified windows |
|---|---|---|---|
| `local-false-lag`, 25 s at 7,500 a second | Payments a second | 5,818; 5,589; 5,639 | 7,518 in each |
| | Commit p99 | 8,204; 8,229; 7,827 | 200; 209; 202 |
| `main-false-lag`, 64 hosts | Payments a second | 113,000 | The whole load |
| | Commit p50 / p99 | 2,441 / 9,249 | 166 / 247 |

Each of the next runs was alone on 32 cores. They compare 0.7.0 with commit 7479e4cf, which also has [the new admission](admission-by-window.md), voter sets and faster verification, so the gain is not that of the windows alone.

| Commit p99 | 0.7.0 | 7479e4cf |
|---|---|---|
| `tight-links-byzantine` | 810; 857; 611 | 178; 186; 156 |
| `tight-links-silent` | Not run again; formerly 1,712 | 519; 495; 464 |

The latter misses its target of 420. Its two seconds around the fault have a p99 of 444 to 856, while clients leave the silent validators, and later seconds have about 170.

`main-byzantine` did not gain on 64 hosts: its settlement p99 was 937 with 0.7.0, and 1,096 afterwards.

## How a validator that lags learns the certificate

It must keep attesting, since a bare quorum needs it.

| Option | Verdict |
|---|---|
| Peers send their newest certificate with each heartbeat | 2 kB to each peer several times a second, and a new message, which 0.7.0 does not send |
| The q-th highest reported height | It covers no execution, and travels on the slow plane |
| Assume the own signature, and count q − 1 others | In an odd committee, the f liars alone would release every window |
| **Count the senders of result signatures** | Chosen. They are already broadcast, also by 0.7.0 |

A signature cannot be verified before its block is executed. But q authenticated senders include as many correct executors as a certificate does. Liars that send invalid signatures gain nothing over sending valid ones to only some validators. A validator that missed the broadcast gets the certificate from the certifier's prefetch.

The report to the `bulk` thread does not wake it, since the windows hold seconds of the load.

## Why the prototype ordered nothing beside a laggard

In `small_bare_quorum_orders_the_load_while_a_survivor_catches_up`, one of nine validators is 12 s behind when four others crash. The table has the ordered share of the load in each following second, from one run in virtual time.

| An absent batch counts as | Shares; equal parts, in s of the link | Seconds 1 to 8 |
|---|---|---|
| 1 MiB, as in the prototype | 1; 1 | 0.7, 0, 0, 0, 0, 0, 0, 7.3 |
| 1 MiB | 2; 0.5 | 1, 1, 1, 0.6, 0, 0, 0, 4.4 |
| The new batch | 1; 1 | 1, 1, 1, 0.6, 0, 0, 0, 4.4 |
| **The new batch** | **2; 0.5** | 1, 1, 1, 1, 1, 1, 0.5, 1.5 |

There were two causes. A block does not state the sizes of its batches, so the laggard charged 1 MiB for each of the few that were ordered just above the last certificate. It fetches those last, so they filled its window for the whole catch-up. And the equal parts of idle and crashed lanes are unusable, which was most of one half of the windows.

An absent batch now counts as much as the batch that is about to be held. The k-th uncertified batch of a lane thus has at most a k-th of the window. An owner gains from that only by using more holders, which also spread its batches faster.

## What the larger shares cost

Sixteen validators in virtual time, with a load L of 31% of the link. Each cell has the ordered share of the correct lanes' load in seconds 20 to 40, and the slowest correct validator's lag in s, at 20 and 40 s. The first column is from the prototype's runs of the same scenarios.

| Seven validators | 0.7.0 | Shares of 1 s | **Shares of 2 s** |
|---|---|---|---|
| Report lag, and request old batches | 0.58; 0 | 1.00; 0 | 1.00; 0 |
| Are correct, on an eighth of the link | 0.76; 19, 37 | 1.00; 19, 37 | 1.00; 19, 37 |
| Withhold 0.6 L, and sign results | 1.00; 0.4 | 1.00; 0.4 | 1.00; 0.4 |
| Withhold 1.2 L, and sign nothing | 0.85; 1.1, 0.2 | 0.99; 1.0, 3.6 | 0.91; 3.8, 3.1 |
| The same, with false requests | 0.31; 0, 0.1 | 0.94; 2.4, 2.1 | 0.82; 3.5, 3.6 |
| Withhold 1.2 L, and sign results | 0.79; 1.6, 1.0 | 1.00; 3.6, 5.6 | 1.00; 3.6, 5.6 |

The shares of 2 s were chosen because a crash beside a laggard is far likelier than that attack. They miss the former limits of the tests with withheld batches: the lag reaches 10 s instead of 8, and stays at 4 to 9 s instead of below 4; the backlog reaches 910 MB instead of 700. Those tests keep their limits as expected failures.

The backlog exceeds the sum of the windows, 625 MB, because a lane keeps its bytes when its share falls, and its uncertified bytes raise its share.

## Where the victims' lag begins to grow

64 validators in virtual time, on links of 2 Gbit/s, with 78 MB/s of correct load and the default quotas. 31 owners deliver to two holders, and sign results. One run each.

| Withheld MB/s | 30 | 50 | 70 | 90 | 125 |
|---|---|---|---|---|---|
| Lag at 8 s | 0.4 | 0.7 | 0.7 | 2.0 | 5.3 |
| Lag at 20 s | 0.4 | 0.6 | 0.7 | 10.6 | 12.8 |

The holders must receive everything in order to sign, so their links cap the attack at about 134 MB/s. A victim that could fetch at that rate would bound the lag. These other bounds were considered, and not built:

| Bound | Why not |
|---|---|
| Slow a lane whose batches the holder has to serve | Liars can request the batches of a correct lane |
| Lower the quotas | 31 lanes stay below 70 MB/s only at about 1 MiB/s per member |
| Count only promptly certified bytes toward a share | Attackers first earn a large share by delivering everywhere, and then keep it for good |
| Release a block only once 48 validators have it | 17 silent validators stop the ledger, or impose the timeout |

So P9 states the limit, and the finding `batches_withheld` names the owners.

## What else was found

- The property test of the third rule failed in its 34th case. A lane whose budget allowed one copy gave it to a validator that only sent statuses, as the relay for the others, and ordered 72% of its load. That copy now goes to a contributor.
- [Header sync discarded late answers](bugs/bug-late-headers-are-discarded.md), and [late relays dropped the copies for distant validators](bugs/bug-late-relay-drops-distant-copies.md).
- A request for an old block is urgent until that block has a certificate. If all stayed urgent, a bare quorum of five ordered nothing for 3 s.

## The uplink keeps its ten classes

Four classes were planned. Each merge was tried alone against the ten tests of `budget.rs`.

| Merge | Result |
|---|---|
| Unpaid relayed copies with paid ones | Two tests failed |
| Unpaid relayed copies with the pushes to idle validators | One failed |
| Further copies with second ones, at the latter's rank | One failed |
| All paid answers | They passed. The assembly p99 beside `Preempt` rose from 1.2 to 1.8 s |
| Spare first copies with other spare answers | They passed, with a p99 up to 90 ms higher until a quorum held a batch. Not run in the simulator |
| Second copies with further ones, at the latter's rank | They passed. But a lane then waited 4.2 s for a backlogged validator, against a limit of 3, and withholding doubled the commit p99 in at least three of 32 seeds of the simulator |

The classes only decide what a peer is sent, so they already follow the third rule.

## Lines and constants

Without tests; a constant is a `const` item.

| | 0.7.0 | Now |
|---|---|---|
| Windows and starvation, with the certified height | 558; 23 | 327; 9 |
| [Admission](admission-by-window.md) | 592; 26 | 591; 25 |
| The crates `lanes`, `flow` and `load-control`, with those and the new finding's record | 9,532; 200 | 9,353; 186 |

The aim of half the constants is missed by far. The remainder is in relays, fetching and the clients' failover. Shards could replace the relays, and have not been built.
