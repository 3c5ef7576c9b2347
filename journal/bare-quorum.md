# Latency with exactly a quorum

With 31 of 64 validators down, commit p99 on hosts was 430 to 860 ms against a target of 400. The suspects were extra waits in consensus.

## Where the time goes

`vatrena-simulator leaders --filter withhold` splits a batch's delay into *holding* (until the last honest validator holds it), *ordering* (until its block's
timestamp) and *voting* (until its owner has the commit certificate). 64 validators, 31 of which send only heartbeats; Δ = 100 ms; p50 / p99 in ms.

With hops of d, the floor of ordering is I / 2 + d on average, if the poll arrives together with the batch. That of voting is Δ + 3d and a sync.

| Links | Ordering | Its floor | Voting | Its floor |
|---|---|---|---|---|
| 8 ms | 36 / 64 | 34 | 134 / 138 | 128 |
| 15 ms, and one host in eight loses 25-50% of its CPU | 61 / 142 | 41 | 167 / 225 | 147 and a sync |
| Noisy: 17 ms at p50, 70 at p99, FIFO, and those hosts | 318 / 831 | | 326 / 429 | |

So voting has no hidden wait. Barriers pass within one poll, and the condition on timely links takes 10Δ to apply. The rest is that each hop waits for the slowest of 33.
Ordering was the exception: only one poll was open, so the slowest round trip was also the cycle. A batch waited for the open poll, then for its own, and for a whole further one if
its candidate was too young or the poll timed out.

## Options

One run each, on the same seed. The noisy profile is harsher than the hosts, whose p50 was about 440 ms.

| Variant | Starved hosts: commit | Noisy: ordering | Noisy: commit |
|---|---|---|---|
| One open poll | 306 / 387 | 318 / 831 | 717 / 1,219 |
| A poll every interval (kept) | 306 / 370 | 216 / 505 | 641 / 927 |
| and three distinct batches per lane, instead of three ages that often name one batch (kept) | 306 / 367 | 215 / 438 | 642 / 868 |
| A poll every interval, and the narrow wait starts with the leader's signature from any peer, before the header | 305 / 374 | 256 / 539 | 666 / 943 |

Twelve other seeds give the kept variant 673 / 1,014, so the single runs are only comparable with each other. None of this has run on hosts.

The last row was the wrong guess. It takes the leader's slowest link out of the path, and voting fell by 17 ms at p50; ordering rose by more, for a reason that was not found.

Not built:

- **Proposing before availability is proven,** which would overlap Δ with the dissemination and the poll. A Byzantine owner could then make a block impossible to certify, and
  withdrawing a proposal is an equivocation. So slow bulk data would change leaders.
- **A shorter interval while few validators are live.** It saves at most I / 2, and doubles the cost per block of execution and storage.

## What remains

On hosts, Δ, one interval, and the sealing and dissemination at their medians add up to about 260 ms. The other four hops, the sync and the client's two hops each wait for the slowest host.
A p99 of 400 needs those seven to take 140 ms in all, so it takes quieter hosts or a smaller Δ, not another rule.

`finality_takes_under_a_second_on_loaded_hosts_with_exactly_a_quorum` is an expected failure: with 15 of 32 validators silent on the noisy profile, a commit takes up to 1.08 s, against 0.44 s with none.

## A survivor with gaps

On 64 hosts, commits stopped for 7 s after 31 validators were killed, although every survivor was receiving. One of them had lost half of its CPU time, and lacked about 400 MB of old batches.
Two rules made the others wait for it:

1. A block left the windows when a quorum had stored it and every earlier block. With exactly a quorum up, that is the slowest validator. The rule protects against nothing that Byzantine validators
   can do, since they can report any block. A block now also leaves when a quorum responds and all but an eighth of the committee report it, at the same 60% of the paced rate.
2. Owners went on pushing to a congested peer for 4 s. New batches then waited behind 115 to 190 MB of old ones. The limit is now 1 s plus three round trips.

The lanes' simulation has 64 validators on the links of `main`. One receives only at the given rate, then 31 others crash, and it receives at 150 MB/s. The table has the median and the longest time until the quorum holds a batch, in ms, over the next 7 s.

| Rules | 65 MB/s for 8 s | 45 MB/s for 8 s | 10 MB/s for 3 s |
|---|---|---|---|
| The earlier ones | 361; 3,565 | 2,686; 5,768 | 103; 2,629 |
| The first change | 69; 1,860 | 71; 3,445 | 98; 2,668 |
| And pushes end after 1 s | 67; 834 | 68; 1,275 | 70; 1,936 |
| And after 0.3 s | 67; 390 | 68; 900 | 69; 1,527 |

With 0.3 s, the slow validator had more to fetch, and in the second case it was still behind after 7 s, which delays settlement. Real hosts also fetch more slowly than they drain a queue, so the limit is the more cautious one.
The final rules were run with 32 validators in the second case: the longest time fell from 4,115 ms to 971.

A run on hosts then had three such survivors, and the simulation showed that two already undo the gain. Each applied the rate limit for the other's lag, and charged its own absent batches at the largest possible size.

| With two slow validators of 32 | Longest time, ms |
|---|---|
| The rules above | 4,385 |
| An absent batch is charged at the smallest size | 2,700 |
| A validator that lacks a block applies no limit to it, once nearly all others have it | 914 |

The last is the rule. The validators that have the block still limit the rate.
