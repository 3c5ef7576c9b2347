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
