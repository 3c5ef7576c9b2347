# Pushing the log to followers

## The problem

A follower asked for the next headers, then for their bodies, and then for their certificates. Each request added a round trip R to the age of its state, so it lost its lease L from about R = L/4.
[The entry on the lease](freshness-lease.md#the-round-trip-of-a-follower) shows that only R < L is necessary.

## Decision

Each of the three protocols has a subscription, which the follower repeats every second and the upstream forgets after five. The existing requests repair whatever is lost, so a subscription has no acknowledgement, and no state on disk.

| Option | Result |
|---|---|
| One new channel that pushes whole blocks | Rejected. It would repeat the verification, the quotas and the serving budget of three machines |
| Requests for future heights | Rejected. A body's digest is unknown before its header |
| **Pushes that arrive as answers of the existing protocols** | Chosen. A pushed batch is an answer with a reserved ticket, in the uplink's lowest class, so it takes nothing from validators |
| Bodies from every upstream | Doubles the traffic. Headers and certificates are small, so they do come from all |
| Bodies pushed at every distance | One upstream would carry the whole log, and a near follower gains only its short round trip. Bodies are pushed from 200 ms on, and only while the follower is within six round trips of the head |

An upstream that pushes fewer than half of the batches is replaced. Meanwhile it costs a quarter of a round trip more than fetching did.

## Results

| Test | Before | After |
|---|---|---|
| `follower_stays_current_at_a_round_trip_of_two_thirds_of_the_lease`, in virtual time with the real bulk planes | Expected failure | Passes |
| Real nodes under payments, with R = 11 s and L = 24 s | No read within 60 s, in the earlier entry's run | Current in every sample from 60 to 85 s after the delay began |

The first test now finalizes its block one round trip after the connection, since a subscription needs half of that to arrive. A model that wrote none of the change found it as strict as before.
The three pushes were not measured apart. [The last section](#figures) has the tree of followers.

## Scale on one machine

I expected 300 followers to fit 24 cores at a block interval of 50 ms. They did not: their work is per batch and per block, mostly on the `bulk` thread, and even a leaf takes 0.07 cores. With 100 followers on a shared machine, the age was 115 ms at p50.
At 200 ms they fit, but the first of three runs still lagged by 3.4 s. Its logs were not kept. All followers start at once, 25 s before the load, but in a later run with 200 followers the sampled ones of each level had started within 1 s, and the age was 151 ms at p50.

`local-128` did not finish within 70 to 75 s in five runs on 32 idle cores, one of them with Δ and the intervals at 300 ms. In the two runs that were sampled, under 5% of the CPU time was idle and about 40% went to the kernel.
One log had control messages after 131 to 145 ms at Δ = 100 ms. With 300 ms, a view became active 9 s after the start. 
One further run on 24 cores, with Δ and the intervals at 500 ms, finished in 78 s. It had no view change, no late control message and no violation in its 128 logs, but saturated the cores:
the commit p50 was 14 s, and 859 of 30,087 payments stayed unresolved. So 128 validators agree on one log, and one such machine cannot measure their speed.

## Figures

`scripts/follower-tree.py` runs a tree of followers on one machine, and reports the validators' latency and the age of the followers' states.
On an idle 32-core AMD EPYC virtual machine, four validators with 1,000 payments a second had 8 cores, and 300 followers in four levels had the other 24. Times are in ms.

| Followers | Block interval | Commit p99 | Age of a follower's executed block, p50 | Samples in which a follower refused reads |
|---|---|---|---|---|
| 0 | 200 | 258 | | |
| 300 | 200 | 258, 261, 258 | 3,368, 297, 226 | 28%, 0, 0 |
| 0 | 50 | 102, 99, 93 | | |
| 300 | 50 | 94, 99, 97 | 8,025, 7,210, 8,353 | 90%, 89%, 87% |

The followers did not slow the validators. At 50 ms, each needs 0.07 to 0.1 cores, which is more than they had. The cause of the lag in the first run at 200 ms is not known.
