# What a poll asks, and when it is answered

## Where the time goes

One healthy run of `main` [on 64 hosts](speed-of-0.7.0.md) (c3da6256), the median host's mean in ms: a batch has a quorum of acknowledgements 85 after sealing, and is final 61 later. Of those 146, voting takes 47: three hops of about 14, and two syncs of 0.7.
So the proposal follows sealing by 99. The floor for that is about 86: the workload's bulk delay of 45, a check and a sync, half an interval, and one hop. The healthy pipeline has no large wait left.

With exactly a quorum it has one. A poll stays open for the slowest round trip, but each answer showed only what its sender held when the poll arrived.

`vatrena-simulator leaders --filter main` has the links and the lanes' batch rates of `main`, and one host in eight that loses 25-50% of its time. With "noise 40%" it takes 153 from sealing to commit and 43 for voting, about as the hosts do.
The first leader was kept off those hosts, and I was 51 ms. All times are p50 / p99 in ms.

## Changes

1. **The lanes share a poll's capacity.** Each lane had its three newest batches, which cover 30 ms of a busy lane, and the slots of absent lanes stayed empty. Now the lanes take turns, with the batches nearest to their predicted age.
2. **Answers are updated** every I/4 while fewer than E validators take part, and the leader then polls batches that are younger by another I/3. A leader of 0.6.0 ignores the updates.

| 64 validators, three seeds | Before | Both changes |
|---|---|---|
| Healthy | 152 / 215, 153 / 237, 154 / 215 | 149 / 202, 151 / 212, 151 / 205 |
| 31 silent | 381 / 485, 410 / 519, 420 / 554 | 358 / 437, 383 / 474, 391 / 480 |

| 32 validators, one seed | Healthy | 15 silent | 15 silent, noise 80% |
|---|---|---|---|
| Before | 147 / 221 | 379 / 506 | |
| The three newest, up to 2I/3 too young | 159 / 247 | 402 / 538 | |
| **Shared capacity** | **145 / 201** | 379 / 472 | 554 / 736 |
| and no least age | 148 / 204 | 375 / 478 | |
| and a capacity of 4n, which 0.6.0 rejects | 144 / 196 | 372 / 457 | |
| Shared capacity, and updates | 140 / 194 | 361 / 458 | 518 / 697 |
| **and younger batches** | | **355 / 444** | **511 / 684** |
| and updates every I/8 | | 351 / 436 | 512 / 661 |

Updates would gain 5 ms on a healthy network too, for up to three more messages from each peer to the leader per block. That was not kept, since packets cost more on hosts than in the model.

Processes on one machine, 24 validators of which 11 are down, three alternating runs each:

| Change | Control delay | Before | After |
|---|---|---|---|
| Shared capacity, with the two changes below | 1-5 ms | 235 / 283, 234 / 279, 237 / 281 | 230 / 266, 230 / 267, 234 / 269 |
| Updates | 2-20 ms | 293 / 331, 296 / 337, 284 / 320 | 277 / 311, 284 / 320, 273 / 309 |

With all 24 up, the latency did not change beyond the noise.

## Wake-ups

- The control thread passes result signatures and freshness messages on at most every four wake intervals, after its writes. With 40 validators on 16 saturated cores, the wake-ups a second of `certifier` fell from 309-327 to 272-279, and those of `freshness` from 312-334 to 286-294. CPU time fell by 1 to 9% in two of three pairs, and rose by 4 to 7% in the third.
- Failed dials repeat on a common grid of 50 ms. With 11 of 24 down, the two connecting threads fell from 12 to 8-10 millicores. On hosts with 31 down they took 77 before.

## On hosts

Single runs of df2a5d03 on slower processors, so they show no gain in latency over the run above. The time from a batch's quorum of acknowledgements to its block's timestamp follows the leader's host:

| Build | The leader's steal | That time, ms |
|---|---|---|
| c3da6256 | 5% | 14 |
| df2a5d03 | 3%; 6% | 21; 16 |
| | 17% | 24 |
| | 34% | 37 |

The simulator agrees. With 32 validators, a starved first leader gave 191 / 270 before the changes and 190 / 261 after, against 150 / 215 and 147 / 206 with another leader. Whether the slower processors explain the second row is not measured.
Waking and being woken fell from 63 to 54 millicores in `control`, `freshness` and `certifier` together.

With 31 down, the commit took 528 / 897. A batch needed 220 to reach every survivor, two of which had a steal over 40%. Its block followed after 35, and voting took 246.

## What failed

- **Deferring complaints.** On noisy links, owners poll for complaints up to eight times a second under a correct leader, which adds up to a quarter to the packets. Holding a complaint back until 2h after its poll, and sending the polls lazily, keeps the bound of Theorem 5, and gained nothing: 149 / 207 against 149 / 209.
  Without any complaints it was 148 / 206. With a leader on a starved host, deferring kept that leader, at 187 / 253; the complaints replaced it, and gave 153 / 213.
- **A nice value of 10 for all background threads of execution.** Four validators on five saturated cores had a commit p99 of 1,252 to 1,609, against 1,014 to 1,496.
  On the median host, `control` waits 0.07 s a second for a core and `bulk` 0.13, or about 0.1 ms per wake-up, so priorities can save little. `control` has that wait at a nice value of -15.

## What stands in the way

- **The hop.** It takes 14 ms under load, on links of 4. The control thread's 0.24 cores are flat: 25% is waking and being woken, 10% signatures, and no function of the protocol exceeds 1.5%.
  A block needs three packets per pair of validators. The lock is one of them and 80% of the bytes, and S2 needs it in a packet of its own.
- **A leader on a starved host** costs 20 to 40 ms, and stays unless it misses a deadline. [fixed-deadlines.md](fixed-deadlines.md) says why it does not resign.
- **With exactly a quorum,** voting takes Δ and three hops of the slowest host: 182 ms on idle hosts.
- `load_beyond_the_links_keeps_goodput_and_is_over_within_seconds` failed once, when younger batches were polled on healthy networks too. Its bound on the worst second held in 9 of 16 seeds then, and in 11 with the original polls, at the same mean goodput.
