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

## The changes

Each entry has its changes' own gains, mostly from one machine or a simulator, and what failed.

| Area | Entry |
|---|---|
| Skipping signatures that a quorum has verified | [shared-signature-checks.md](shared-signature-checks.md) |
| The cost of a verification and a decoding | [verification-and-decoding.md](verification-and-decoding.md) |
| Execution | [execution-memory.md](execution-memory.md) |
| Direct writes, and the allocator | [bulk-data-path.md](bulk-data-path.md) |
| Polls | [poll-contents.md](poll-contents.md) |
| Laggards, and the hops to a quorum | [slow-hosts.md](slow-hosts.md), [saturated-uplinks.md](saturated-uplinks.md) |
| Feeds, and the load generator | [readers-and-load-hosts.md](readers-and-load-hosts.md), [late feeds](bugs/bug-late-feeds-never-catch-up.md) |
| Gateways and files | [speed-of-gateways-and-files.md](speed-of-gateways-and-files.md) |

## After most changes, with AVX-512

One run each of `df2a5d03`. These hosts had AVX-512 IFMA, but an older CPU than those above, so the two tables show no gain or loss. In `main-crash` the leader crashed at second 7, and 31 were down from 15 to the end at 34.
The run with liars did not start, because its duration ended before its last fault. Only the run with 31 down has a history check, since some validators of the others were ended before their own. It found no loss or fork, and a settlement of 2,135 against the allowed 1,500.

| | Healthy, seconds 5-16 | 31 down, seconds 18-26 |
|---|---|---|
| **Limit,** commit p50 / p99 | 110 / 150 | 210 / 250 |
| Commit p50 / p99; the median load host's p99 | 206 / 330; 316 (seconds 5-24) | 528 / 897; 897 (seconds 17-34) |
| Settle p50 / p99, in those seconds | 332 / 498 | 1,065 / 1,802 |
| **Phases:** half / 90% / last of the hosts | | |
| Sealing a batch | 20 / 26 / 28 | 18 / 28 / 30 |
| From there until a quorum holds it | 89 / 125 / 1,174 | 203 / 225 / 242 |
| From there until its block is final | 89 / 98 / 101 | 277 / 282 / 288 |
| From a block's timestamp until it is final | 52 / 63 / 92 | 246 / 253 / 265 |
| ... until its data is stored | 56 / 167 / 12,640 | 248 / 258 / 279 |
| ... until it is executed | 129 / 291 / 12,820 | 301 / 404 / 528 |
| ... until its results are certified | 173 / 297 / 12,830 | 652 / 661 / 670 |
| **The 8 cores** of the fastest 90% | | |
| Computing: signatures; execution and its hashes; checks of batches; consensus | 0.67; 0.36; 0.33; 0.37 | 0.96; 0.37; 0.34; 0.29 |
| Sending: the bulk and API threads; the kernel and the tunnel | 0.63; 1.33 | 0.70; 1.37 |
| Disk: writer threads; waiting for it | 0.23; 0.11 | 0.40; 0.12 |
| Steal; idle | 1.16; 2.71 | 0.76; 2.54 |
| Threads that were runnable without a core | 2.1 | 3.7 |
| Cores of the median validator | 2.53 | 3.17 |
| **Why the last were last** | The four on slow links. Two with a steal of over 50% kept up, and one that fell 8 s behind was current again 6 s later | Two survivors with a steal of 41 and 48%, which every step needs |

A validator with idle cores executed its backlog at about 950,000 payments a second, and one that lost 2 to 2.6 cores at 470,000 to 570,000. Both are rates of single seconds.

`main-instant` collapsed on these hosts: the final status took 12,771 at p50, and a third of the payments timed out. [Late feeds](bugs/bug-late-feeds-never-catch-up.md) has the causes and their fix.

## The last build, without AVX-512

`2c9b3b40` has all speed changes, and also [one that was undone](saturated-uplinks.md). Both of its clusters had a CPU without AVX-512, where a signature takes about 17 µs instead of 4 to 6.
There 150,000 payments a second are at the hosts' capacity, so **no run of this build can be held against the targets**. Each version ran with its own client library and load generator. The two of a pair have one seed, and 0.6.0 ran first.

| | 0.6.0 | `2c9b3b40` |
|---|---|---|
| **`main`, 20 s:** commit p50 | 1,539; 1,217; 1,223 | 479; 748; 305 |
| Commit p99 | 3,844; 2,925; 3,217 | 1,339; 2,200; 1,551 |
| The median load host's p99 | 2,516; 2,420; 2,300 | 1,335; 2,186; 1,532 |
| Settle p99 | 8,905; 7,926; 7,283 | 2,179; 3,346; 2,310 |
| The log's MB/s in seconds 6-19, of the load's 78 | 74; 70; 70 | 83; 82; 83 |
| Cores of the median validator; without signatures, about | 5.0; 4.9; 4.9; 2.4 | 5.0; 4.8; 4.9; 2.2 |
| Seconds with a new leader | 8; 0; 1 | 4; 3; 4 |
| **`main-byzantine` at 75,000 a second, 26 s,** with a lying leader from 19: commit p50 | 208; 216; 221 | 205; 205; 218 |
| Commit p99 | 552; 868; 530 | 497; 759; **1,844** |
| The same in seconds 8-18 | 377; 367; 375 | 369; 340; 524 |
| Settle p99 | 1,221; 1,396; 997 | 797; 1,412; 2,470 |
| Cores of the median correct validator | 3.5; 3.5; 3.5 | 3.0; 2.9; 3.2 |

So at the hosts' capacity the new build carries the load, which 0.6.0 did not. With liars at half of the rate it takes 13% less CPU time, and **shows no gain in latency**. In its worst run, five leaders in a row were replaced when the attack began: a starved one, and then four liars.

Single runs of that build:

| Workload | Result |
|---|---|
| `main-crash`, 31 down from second 11 of 27 | 149,973 a second. After the crash, commit 639 / 1,483, and settle 1,475 / 3,473. No survivor had a steal over 12% |
| The same at 75,000 a second, for 25 s | After the crash, commit 492 / 983, and settle 807 / 1,663. Two survivors had a steal of 44 and 46% |
| `main-instant`, which is 150,000 transactions a second | Final status 4,192 / 9,978. 4,052 of 1.5 million timed out, of which about 750 do by design |
| `main-feeds` | The readers did not keep up. The entries that they read lagged 4,235 / 11,944, and the last reader ended 20 s behind |

The history check covers nine of this build's ten runs, and found no loss, fork or wrong read. Four exceeded their longest wait for a settlement: both with 31 down (5,203 and 2,111), and two with liars (2,414 and 4,100).
The second `main` lacks five validators' results, and five runs of 0.6.0 lack more, so those have no check.

| | Healthy, the third run | 31 down | 31 lying at 75,000 a second, the second run |
|---|---|---|---|
| Seconds | 6-19 | 14-26 | 8-18 |
| **Limit,** commit p50 / p99 | 110 / 150 | 210 / 250 | 210 / 250 |
| Commit p50 / p99 | 305 / 1,551 | 639 / 1,483 | 203 / 340 |
| **Phases:** half / 90% / last of the hosts | | | |
| Sealing a batch | 25 / 28 / 30 | 29 / 31 / 33 | 25 / 28 / 29 |
| From there until a quorum holds it | 175 / 218 / 1,530 | 283 / 303 / 323 | 86 / 112 / 128 |
| From there until its block is final | 155 / 176 / 347 | 252 / 261 / 263 | 83 / 86 / 91 |
| From a block's timestamp until it is final | 64 / 71 / 97 | 201 / 208 / 211 | 50 / 57 / 77 |
| ... until its data is stored | 130 / 355 / 13,330 | 206 / 213 / 220 | 138 / 292 / 422 |
| ... until it is executed | 493 / 849 / 13,540 | 471 / 554 / 1,936 | 263 / 338 / 459 |
| ... until its results are certified | 573 / 856 / 13,550 | 1,698 / 1,706 / 2,038 | 302 / 342 / 463 |
| **The 8 cores** of the fastest 90% | | | |
| Computing: signatures; execution and its hashes; checks of batches; consensus | 2.71; 0.46; 0.37; 0.43 | 2.83; 0.44; 0.39; 0.35 | 1.22; 0.23; 0.26; 0.48 |
| Sending: the bulk and API threads; the kernel and the tunnel | 0.64; 1.41 | 0.68; 1.42 | 0.62; 1.40 |
| Disk: writer threads; waiting for it | 0.20; 0.05 | 0.30; 0.05 | 0.16; 0.11 |
| Steal; idle | 0.51; 1.15 | 0.36; 1.06 | 0.69; 2.70 |
| Threads that were runnable without a core | 6.9 | 8.2 | 1.7 |
| **Why the last were last** | The four on slow links, and one with a steal of 45% | The validator that had restarted, with 0.5 idle cores | A steal of 22 to 36% |

## What stands in the way

- **Sharing signatures stops under saturation, where it is needed most.** Without AVX-512, the median validator skipped 9%, against 30% with it and a possible 42%. By a reading of the code, a peer counts as a verifier only within 250 ms of a block's timestamp, and the median host executed after 493.
  The third `main` left that state at second 16: `verify` fell from 3 cores to under 2 on the host examined, and the commit p99 to 285. A bound relative to the validator's own lag is untried.
- **With exactly a quorum, every step waits for the slowest survivor.** A batch takes about 200 ms to reach all 33, and a block 250 to become final, also at half of the rate. Without any load, finality took 182. The target of 500 leaves no room for that.
- **Starved leaders.** A leader with a steal of 34% [adds about 40 ms](poll-contents.md) to every commit. On saturated hosts, leaders are replaced for late complaints, and the p99 around a replacement was 0.9 to 2.3 s. That happened in all three runs of `main`, and in two of 0.6.0's.
- **A hop takes 14 to 22 ms instead of 4.** With five in a commit, the floor on these hosts is a p99 of 200 to 240.
- **The rest of a validator is about 1.9 cores** in many small items, of which no function has 3%. The benchmark's link shaping is 0.04 of them.
- **Feeds at 150,000 payments a second** did not keep up on saturated hosts, and have not run on others since their fixes.

## The reproductions of 0.6.0's bugs

At `8d75d1ac`, with ten at a time, 110 of 114 passed, and so did the rolling upgrade from 0.6.0. Two fail in [their set-up](replaced-cases.md#before-070). `approval-decoding-stalls-execution` left 2 of 75 payments unsettled, and then passed twice alone.
`small-committee-waits-for-catch-up` failed, also alone: its worst second had a commit p50 of 3,523 and 2,654, against a limit of 2,500. It had 2,376 at `bd8199bb`, and 2,245 before the speed work, when it also failed in three of five runs.
