# Faults and overload on separate hosts, before 0.7.0

## Questions

One machine cannot answer these, since a validator at 150,000 payments a second needs over three cores of its own.

1. Does the [admission by settlement](admission-by-settlement.md) keep the ledger at the rate of its slowest needed validator, and does it recover, at the full rate? Eight validators are enough, since each executes the whole load.
2. With 64 validators, does the ledger carry the load with 31 down and with 31 lying, and do validators on slow links keep up? The budgets for catch-up are per source, so this needs the full committee.
3. Does the network settle within 3 s while an eighth of it restarts every 10 s?
4. Does a validator that was cut off for ten minutes catch up under load? Seven validators suffice, at the highest rate that their disks hold.

## Method

Virtual machines with 8 vCPUs, 24 load hosts with 4 and one log reader, Δ = 100 ms, and a new seed for each run. Every host was sampled each second. Each row is **one run**, so none shows a gain over 0.6.0 beyond the noise of these hosts, whose worst one lost 29 to 65% of its CPU time to the hypervisor (its *steal*).
Killed validators stayed down, and were not checked. Times are in ms, without the first 5 s. The checker found no lost payment and no fork in any run that was merged.

Build A has the first fixes of the lanes (fda1dfbe), the grants (2d9d97f2) and the restarts (6cc120a0). Build B is 6601b0dd.

## 64 validators

| Workload | Build | Committed a second | Commit p50 | Commit p99 | Unresolved | 0.6.0, [earlier runs](where-the-time-goes.md) |
|---|---|---|---|---|---|---|
| `main`, 50 s | A | 149,795 | 214 | 386 | 0 | p99 655; 873 |
| `main-crash` | A | 117,278 | 1,833 | 16,261 | 0 | p99 6,992; 41% unresolved |
| `main-byzantine` | A | 145,841 | 728 | 3,269 | 0 | p99 1,246; 16,564 |
| | B | 149,762 | 534 | 1,722 | 0 | |
| `main-restarts` | B | 149,862 | 224 | 683 | 0 | Settlement stopped after 48 s |
| `main-outage` | B | 190,920 | 4,551 | 13,902 | 0 | 4.5% unresolved, in a similar run |
| `main-slow-survivor` | B | | | No receipt | **57%** | |
| The same, with 4 vCPUs for the 31 that are killed | B | 149,868 | 1,366 | 8,479 | 0 | |

**`main`.** The four validators on slow links stayed 4 to 9 s behind in storing the log. Two of them had a steal of 30 to 50% and also executed late, up to 13 s in all. The run was too short for the condition of two minutes.

**`main-crash`: the CPU of one survivor was exhausted.** With a steal of 50% it had 0.7 to 1.0 idle cores, and executed about 55 MB/s of the 78. No quorum had needed it, so it was 7 s behind at the crash. Nothing settled until it had reached the others' height, 10 s later, and the ledger ran at 7 and 13 MB/s in two periods of 5 s.
It then ran at 53 to 69 MB/s without a stop. Signatures took 1.1 to 1.8 of that survivor's 3.3 cores, most of them in blocks that already had a result certificate.

**`main-byzantine`.** In build A the [starvation share](catch-up-under-load.md) fell to 0.31, which is below the ledger's rate. Build B carried 74 to 82 MB/s throughout. Correct validators with a steal over 40% still fell up to 50 s behind.
So did one with almost none, by 19 s and with 1.9 idle cores: its fetches waited for verification 70 to 85% of the time, and it discarded 23 to 40 MB/s. That cause is unknown.

**`main-restarts`.** Half of the validators had executed the log again 12 s after their restart, 90% after 40 s, and four not by the end. Six seconds had a settlement over 3 s, and the longest took 5.5 s.
One validator with 2 idle cores never caught up: it fetched 9 to 31 MB/s, while requests for 46 to 111 MB/s timed out and 16 to 42 MB/s were duplicates. Its `bulk` thread took 0.85 cores. Another validator had not exited 20 s after SIGTERM. Neither is explained.

**`main-outage`.** After the outage the ledger ran at 72 to 78 MB/s, about 290,000 payments a second, in every period until the backlog was gone at second 49. The commit p99 was 274 in the next period. So it does not oscillate, as 0.6.0 did.
Half of the validators executed at that rate, and set the pace. The others were up to 35 s behind, and five were still over a second behind at the end.

**`main-slow-survivor`.** The first run settled 6.1 of 14.2 million payments, and was slow from the crash on, before the injected fault. The survivors' results exceeded the size that could be collected, so **its cause is not measured**. Three of those hosts had a steal of 65 to 73% at the start of the next run.
In the second run the ledger carried 40 to 65 MB/s while the survivor had two cores' time, and about 100 MB/s afterwards. The backlog was gone 28 s after the fault, and the p99 was under a second from then on.

## Fewer validators

Nine validators of c34bc7a2, on hosts without AVX-512, where signatures take 2.1 to 2.6 cores and the capacity is about 165,000 payments a second. With four down and a survivor on two cores' time, the ledger ran at 28 to 52 MB/s and the lag stayed under 7 s.
After an outage and an overload it ran at 40 to 47 MB/s in every period. Nothing was unresolved. The backlog outlasted both runs, since the load was about the capacity.

`catch-up` ran on seven validators of build A, for 900 s at 90,000 payments a second, which filled 17 of each disk's 24 free GB. After ten minutes without links, the validator had stored the missing 11 GB in 62 s, at its link's limit, and had executed them after 163 s. The others' commit p99 was 234 over the run.

## 64 validators on one machine

32 quiet cores, which these workloads saturate, with 0.6.0 and 2374c640 alternately. Every run of both exceeded its longest wait of 3 s.

| Workload | | 0.6.0 | 2374c640 |
|---|---|---|---|
| `local-64-crash` | Commit p99 | 11,338; 10,658; 10,297 | 6,787; 6,578; 7,299 |
| | Longest settlement | 30,435; 30,139; 30,098 | 30,026; 30,019; 17,885 |
| `local-64-byzantine` | Unresolved | 35,462; 14,456; 17,037 | 0; 0; 0 |
| | Commit p99 | No receipt; 27,558; 31,687 | 25,919; 27,722; 20,922 |
| `restart-storm` | Commit p99 | 4,805; 3,832; 4,506 | 2,062; 2,855; 2,767 |
| | Longest settlement | 11,618; 7,388; 8,652 | 6,462; 7,379; 6,801 |

## What is left

- A survivor that is behind when the quorum begins to need it stops settlement until it has caught up. Less work per payment, above all for blocks that are already certified, is the lever.
- The two validators above that stayed behind with idle cores, the late exit, and the first `main-slow-survivor`.
- Three runs of each workload, which wait for that work.
