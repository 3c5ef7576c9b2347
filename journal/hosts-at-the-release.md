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
