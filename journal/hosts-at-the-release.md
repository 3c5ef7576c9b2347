# Faults on 64 hosts, at the release of 0.7.0

## Questions

One machine cannot answer these, since 64 validators at 150,000 payments a second need over 160 cores.

1. Does `main-slow-survivor` still leave payments unsettled, as it once did [for an unmeasured cause](hosts-at-0.7.0.md#64-validators)?
2. After the speed work, does any settlement take over 3 s during `main-restarts`, and does `main-outage` still drain?
3. What is the p99 of the release: healthy, with 31 down and with 31 lying?

## Method

The hosts and the sampling are [as before](hosts-at-0.7.0.md#method), with AVX-512 IFMA. Each row is one run with a new seed. Times are in ms.

## The three workloads of faults

The build was 4ecfd56c. The median validator host had a steal of 10 to 21%, and the worst one of 51 to 58%.

**The checker did not run on these three runs.** Each host had 30 s after the load to catch up and check its log, which the slowest ones missed, and `merge` needs every host's result. The figures are from the load hosts' results and the validators' metrics.

| Workload | Payments | Unsettled | Commit p50 | Commit p99 | Settlement p99 | Longest settlement |
|---|---|---|---|---|---|---|
| `main-restarts`, 125 s, from 23 of 24 load hosts | 17,952,437 | 0 | 232 | 753 | 1,364 | 3,447 |
| `main-outage` | 16,231,900 | 0 | 4,792 | 15,327 | 16,359 | 30,736 |
| `main-slow-survivor` | No load host had finished 30 s after the load | | | | | |

**`main-restarts`.** One load host missed the start, so the load was 144,000 a second. 13 payments took over 3 s to settle. Three validators were 12 to 39 s behind at the end, with a steal of 31 to 51% and at most one idle core. Two of them had needed 20 s to load their 10 million accounts.

**`main-outage`.** The ledger ran at 74 to 89 MB/s, about 300,000 payments a second, from 5 s after the outage until the backlog was gone at second 50. The commit p99 was 463 in the next 5 s, and 272 to 313 from then on.

**`main-slow-survivor`: the CPU of one survivor was exhausted.** The ledger never stopped for a period of 4 s, but ran at 19 to 86 MB/s under a load of 78, so the clients' backlog grew.
During the injected fault it ran at 45 to 81 MB/s. From second 50 on, another survivor had a steal of 48 to 62% and 0.5 to 0.8 idle cores, and the ledger ran at that host's rate, 19 to 58 MB/s.
Its process got 2.4 to 3.0 cores, of which signatures took 0.6 to 1.1, since [nobody can skip them](shared-signature-checks.md#what-remains) with exactly a quorum up. That is probably also why the earlier run left 57% unsettled.

## The release

The build was e91bb905, on another draw of hosts. The later commits change one line of the connections' idle timeout, and how the gateway selects a payment.
The mean steal was 11 to 17%, and one validator's host had 58 to 60% in every run. 1 to 5% of the control messages exceeded Δ in the runs with faults.

`main-crash` ran for 32 s, with the leader's crash at second 5, and 31 down from second 11. In `main-byzantine`, 30 lied from second 5, and the leader joined them at 19 of 30. The budget did not allow 60 s after each fault, nor runs of 0.6.0 in between.

| Run | Committed a second | Unsettled | Commit p50 | Commit p99 | The median load host's p99 | Settlement p99 | Longest settlement |
|---|---|---|---|---|---|---|---|
| `main`, 25 s | 149,913 | 0 | 209 | 601 | 325 | 743 | 3,009 |
| `main`, 120 s | 149,850 | 0 | 211 | 482 | 411 | 669 | 2,159 |
| `main-crash` | 149,830 | 0 | 755 | 1,397 | 1,373 | 2,220 | 3,097 |
| | 149,895 | 0 | 696 | 1,456 | 1,456 | 4,000 | 4,288 |
| | 106,447 | 0 | 8,700 | 11,305 | 10,658 | 13,566 | 19,042 |
| `main-byzantine` | 149,851 | 0 | 322 | 1,188 | 1,186 | 1,943 | 3,885 |
| | 149,941 | 0 | 326 | 864 | 834 | 1,451 | 3,266 |
| | 149,891 | 0 | 268 | 674 | 638 | 1,120 | 2,744 |

The checker ran on the six runs with faults. It found no loss, fork or wrong balance, and that each exceeded its workload's longest wait. It did not run on `main`, where 1 and 11 hosts had no result in time.

**The third `main-crash`.** A host with a steal of 62% had stored few blocks since the start of the load, because late probes had cut its input to 13 to 29% of its link. It was about 7 s behind when the quorum began to need it.
No result was certified for 11 s, while it fetched the gap and executed it, with 0.7 to 1.1 idle cores. The ledger ran at 18 to 58 MB/s meanwhile. In the other two runs, the same host executed 0.9 and 2.3 s behind after the crash.

**Slow links.** In the run of 120 s, validators 60 to 63 carried the whole rate, 7.0 to 8.6 s behind on average. They were at most 11, 10, 9 and 12 s behind, so two of them exceeded the goal of 10 s, for 4 and 10 seconds.

### Where the time goes

The columns are the long run of `main`, and the run with the middle p99 of each fault.

| | Healthy, seconds 10-115 | 31 down, seconds 15-30 | 31 lying, seconds 8-28 |
|---|---|---|---|
| **Limit,** commit p50 / p99, [as counted before](where-the-time-goes.md) | 110 / 150 | 210 / 250 | 210 / 250 |
| Commit p50 / p99 | 211 / 482 | 721 / 1,532 | 326 / 864 |
| **Phases:** half / 90% / last of the hosts | | | |
| Sealing a batch | 19 / 24 / 28 | 17 / 26 / 29 | 20 / 26 / 28 |
| From there until a quorum holds it | 96 / 118 / 1,609 | 340 / 366 / 381 | 149 / 170 / 211 |
| From there until its block is final | 90 / 138 / 893 | 378 / 387 / 391 | 136 / 144 / 189 |
| From a block's timestamp until it is final | 50 / 71 / 101 | 356 / 378 / 395 | 91 / 104 / 225 |
| ... until its data is stored | 71 / 556 / 7,906 | 357 / 383 / 418 | 202 / 594 / 10,260 |
| ... until it is executed | 144 / 788 / 8,624 | 434 / 582 / 2,338 | 299 / 841 / 10,660 |
| ... until its results are certified | 193 / 812 / 8,628 | 2,412 / 2,447 / 2,450 | 422 / 848 / 10,670 |
| **The 8 cores** of the fastest 90% | | | |
| Computing: signatures; execution and its hashes; checks of batches; consensus | 0.66; 0.39; 0.31; 0.35 | 0.93; 0.37; 0.32; 0.27 | 0.82; 0.41; 0.35; 0.42 |
| Sending: the bulk and API threads; the kernel and the tunnel outside the process | 0.61; 1.28 | 0.68; 1.36 | 0.88; 1.43 |
| Disk: writer threads; waiting for it | 0.37; 0.17 | 0.34; 0.10 | 0.27; 0.12 |
| Steal; idle | 1.18; 2.55 | 0.60; 2.93 | 1.12; 2.06 |
| Threads that were runnable without a core | 2.5 | 3.5 | 4.6 |
| Cores of the median validator | 2.70 | 2.99 | 3.21 |
| **Why the last were last** | The four on slow links | Two hosts with a steal of 58 and 59%, and under 0.8 idle cores. Every certificate needs both | Two hosts with a steal of 51 and 58% |

**What stands in the way.** With 31 down, each hop waits for the slowest of 33 hosts. That host has about 3.3 cores' time, for a validator of 3.0 and a network stack of 1.4. No survivor can skip a signature.
When healthy, the median validator takes 2.7 cores against a target of 2.0, and no group of threads takes over 0.7.
