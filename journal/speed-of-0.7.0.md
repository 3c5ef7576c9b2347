# The speed of 0.7.0 on separate hosts

## Questions

One machine cannot answer these, since each of 64 validators needs several cores at 150,000 payments a second.

1. After the fixes for the collapse, where does the time go: healthy, with 31 down and with 31 lying? Which functions take a validator's cores?
2. After each group of changes, what have they gained, and what sets the pace then?
3. How does the final build compare with 0.6.0, run alternately on the same hosts?

## Method

The hosts, the sampler and the limits are those of [the table of 0.6.0](where-the-time-goes.md): 64 virtual machines with 8 vCPUs, 24 load hosts with 4 and one log reader, 150,000 payments a second, Δ = 100 ms.
Each run has a new seed, times are in ms, and the first 5 s are left out. The *steal* is the share of a host's CPU time that its hypervisor withheld. Each cluster is a new draw of hosts, so only runs on the same one can be compared.

## Before the speed work

One run each of `c3da6256`. The run with 31 down had no load, since its start time passed before the load hosts were ready. In the run with 31 lying, that happened to 2 of the 24, and the others began before the validators had started. So it has 92% of the load, a backlog from its first 4 s, and no history check.

| | Healthy, seconds 5-16 | 31 lying, seconds 10-29 |
|---|---|---|
| **Limit,** commit p50 / p99 | 110 / 150 | 210 / 250 |
| Commit p50 / p99; the median load host's p99 | 170 / 499; 240 (seconds 5-24) | 272 / 1,647; 1,405 |
| **Phases:** half / 90% / last of the hosts | | |
| Sealing a batch | 20 / 25 / 28 | 18 / 25 / 28 |
| From there until a quorum holds it | 85 / 120 / 1,146 | 206 / 249 / 11,130 |
| From there until its block is final | 61 / 67 / 122 | 106 / 147 / 270 |
| From a block's timestamp until it is final | 48 / 57 / 119 | 61 / 118 / 232 |
| ... until its data is stored | 53 / 215 / 8,318 | 363 / 6,725 / 17,790 |
| ... until it is executed | 79 / 367 / 8,881 | 621 / 9,343 / 18,260 |
| ... until its results are certified | 99 / 372 / 8,886 | 816 / 9,350 / 18,270 |
| **The 8 cores** of the fastest 90% | | |
| Computing: signatures; execution and its hashes; checks of batches; consensus | 0.62; 0.40; 0.28; 0.34 | 0.69; 0.52; 0.30; 0.39 |
| Sending: the bulk and API threads; the kernel and the tunnel outside the process | 0.56; 1.29 | 0.88; 1.37 |
| Disk: writer threads; waiting for it | 0.36; 0.13 | 0.42; 0.11 |
| Steal; idle | 1.11; 2.77 | 1.19; 2.00 |
| Threads that were runnable without a core | 2.1 | 6.0 |
| Cores of the median validator | 2.55 | 3.21 |
| **Why the last were last** | The four on slow links, and one with a steal of 48%. One load host with a steal of 55% had the whole slowest 1% | Four validators with a steal of 28 to 57% were 9 to 18 s behind, and waited for old batches |

The profiles showed four things.

- **No single function is the cost.** Signatures are a quarter of the process. Wake-ups, at 48,000 context switches a second, and the first touch of fresh pages are the largest items of `api`, `control` and `batch-writer`.
- **A laggard waits for a few old batches.** One received up to 196 MB/s and assembled 9 to 12, with 62 MB/s of duplicates and 0.8 cores in `bulk`. Its lag began when its input was cut to 15% of the link. Another host with the same steal kept up.
- **The client's CPU time sets the healthy p99.** It takes 140 µs a payment, which a load host with two cores' time cannot supply.
- **The 120,000 TCP segments a second are the tunnel's.** The validator's own interface carries 15,000 packets a second each way.
