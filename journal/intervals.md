# Block and batch intervals

## Problem

The starting design has 25 ms blocks and 20 ms batches. With 64 validators that is 2,500 echoes, 3,200 batches and 3,200
acknowledgements a second into every validator, and five broadcasts per block from the leader. Shorter intervals save
waiting; every packet slows the others.

## Runs

`main` on 64 hosts, 12 to 15 s, commit latency in ms after 5 s. Each row is one run, and identical settings differ by
100 ms at p99 between runs, so only the first pair is a clear result.

| Cluster | Block / batch, ms | Other settings | p50 | p99 |
|---|---|---|---|---|
| A | 25 / 20 | The leader was stuck in the narrow setting (`ordering-latency.md`) | 394 | 731 |
| A | 50 / 40 | | 256 | 399 |
| B | 25 / 20 | | 224 | 375 |
| B | 25 / 20 | Acknowledgements wait 25 ms | 235 | 431 |
| B | 40 / 30 | Acknowledgements wait 25 ms | 216 | 378 |
| B | 25 / 20 | Acknowledgements wait 25 ms; commit votes broadcast | 213 | 361 |
| C | 25 / 20 | The cluster's first run | 416 | 853 |
| C | 25 / 20 | BBR | 327 | 515 |
| C | 25 / 20 | | 216 | 304 |
| C | 35 / 25 | | 204 | 343 |
| C | 35 / 25 | Commit votes broadcast | 208 | 330 |
| C | 35 / 25 | All votes broadcast; acknowledgements wait 15 ms | 194 | 304 |

On one 32-core machine, `local-64` for 12 s (20 s with the defaults), one run each:

| Block / batch, ms | Other settings | p50 | p99 |
|---|---|---|---|
| 35 / 28 | | 329 | 772 |
| 35 / 28 | Signatures pooled for 8 ms | 310 | 754 |
| 35 / 45 | The same | 289 | 652 |
| 35 / 28 | The same; acknowledgements wait 20 ms | 245 | 452 |
| 50 / 45 | Both | 197 | 305 |
| 65 / 55 | Both | 204 | 323 |

## Decision

The block interval is 5n/9 ms and at least 25, and the batch interval four fifths of it: 35 and 28 ms at n = 64. On hosts
the longer intervals cost nothing measurable at p50, and they take 29% of the per-block load off the leader, whose stages
were the ones that grew in the two slow runs on cluster C.

Broadcasting all votes was the fastest setting on hosts, by 10 ms at p50 and 40 ms at p99. It stays off, because the
bound on what liars can make an honest validator send (`protocol-review.md`) is only worked out without it, and because
it doubles the packets that already saturate one machine. Lazier acknowledgements stay off too: they help only where
validators share a CPU.

**A wrong guess:** that one machine's CPU use would fall with the intervals. It stayed at 23 to 25 cores from 35 to 65 ms.
Fewer messages mean fewer messages per wake-up, and a wake-up is what costs on a virtual CPU.

The mesh now asks for CUBIC. The evidence is thin: two runs with the kernel's default, BBR, had a p50 of 262 and 327 ms
and the runs right after them 224 and 216, but one BBR run was its cluster's first.
