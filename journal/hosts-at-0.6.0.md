# Version 0.6.0 on 64 hosts

## Questions

One machine cannot answer these, since 64 validators at 150,000 payments a second need about 180 cores.

1. Do [acknowledgements before the signature checks](signatures-before-execution.md) remove the collapse with 31 validators down, also when two survivors have half of their CPU time?
   One machine reproduced the latency of that collapse, but not its loss of rate.
2. Every node now verifies every signature. What does that cost a validator of 64, and where does the rest of its CPU time go?
3. Which stage limits `target`, which has never run?
4. Why does a validator on these hosts execute a backlog slowly? Four validators are enough to answer that.

## Runs

Each row is one run on 64 virtual machines with 8 vCPUs. The hypervisor withheld 13 to 17% of the mean host's CPU time, against 5 to 12% of the median one's for 0.5.0, and 45 to 70% of
several hosts' in every run. So these figures cannot be compared with those of 0.5.0. All runs precede the [fixed deadlines](fixed-deadlines.md). Times are in ms, without the first 5 s.

| Version | Workload | Committed a second | Commit p50 | Commit p99 | Unresolved |
|---|---|---|---|---|---|
| 49705c5c | `main-slow-crash` | 109,862 | 8,749 | 11,543 | 0 |
| With the probe and parallel decoding | `main` | 149,056 | 285 | 3,871 | 0 |
| | `main-crash` | 105,560 | 264 | 27,214 | 0 |
| | `main-slow-crash` | 63,237 | No receipt | No receipt | 3,037,882 |
| | `main-feeds`, limited by its one reader host | 148,335 | 260 | 4,796 | 0 |
| | `main-instant` | 75,004 | 241 | 857 | 19% timed out |
| And the floor of catch-up, with the 20 worst hosts replaced | `main` | 149,835 | 212 | 674 | 0 |
| | `main-crash` | 113,469 | 424 | No receipt | 1,847,503 |

The checker found no lost payment and no fork in these. The results of six further runs, `target` among them, were incomplete, because of a missed start time, a time limit or the size of their files.
Two of those were runs with 31 down, whose load hosts waited out their whole timeout for receipts.

## The collapse remains

The answer to the first question is no. In each run with a report, two to four survivors were already seconds behind when the 31 were killed. Nothing had shown that, since no quorum needed them.
The lanes' windows then wait for their assembly, and the certificates for their execution. Admission closes after 3.5 s without settlements, and every node loses its lease after 8 s.

| Why they were behind | Evidence | Change |
|---|---|---|
| A stalled host looks like a narrow link | The ingress limit fell to 2 to 14%, where the ledger needs 31%, and stayed below that for up to 12 s | A deep cut is probed. In the fluid model, the backlog fell from 5.9 s to under 1.5 s. On hosts, most limits were back within 3 s, but some stayed low for 7 s |
| Catch-up yielded to noise | Control messages wait 10 to 40 ms without any queue, and the target was 10. The limit stood at 2%, and 250 MB of gaps took 30 s | A floor of a quarter of the live rate. A restarted validator still fetched only 10 MB/s |
| | The same | Incoming catch-up yields at Δ/4. Not measured |
| A backlog executes slowly | 330,000 payments a second on a good host, and 130,000 to 170,000 on one that lost a quarter of its time | Parallel reading and decoding. No gain showed with 4 threads; 16 are not measured |
| The host is too slow | One that lost 60% of its time and half of the rest received under 20 MB/s | None |

On four hosts, a replay read 110 MB/s from the disk, since these machines keep almost no page cache. They lacked AVX-512 IFMA, so signatures limited that replay, and the fourth question stays open.

## What failed

- Probing the limits of repair and catch-up too, or a floor of a third, raised the mean queue of an overstated link above the 10 ms that its test allows.
- The fetcher was the first suspect for the gaps. In the lanes' own simulation with 64 validators, it filled 110 MB of them within 2 s.
- Replacing the hosts with the most withheld time did not lower the mean by much, since other hosts took their turn within minutes.

## CPU time

A healthy validator used 3.3 to 3.5 cores on these hosts. In `perf`, payment signatures were about 40% of that. Dissemination, authentication of batches, execution, the writer, consensus and
state hashing took 5 to 12% each, and no function outside the signatures took over 3%.

## Questions for the release

5. Do the [fixed deadlines](fixed-deadlines.md), and commits that go on without result certificates, remove the collapse? One machine cannot run 64 validators at this rate.
6. What are the figures of the main workloads, beside those of 0.5.0 on the same hosts in the same minutes?

## The runs of the release

Five clusters ran these, in this order. The steal is the mean over the validators' hosts, and then that of the worst one. The third and the fourth cluster had eight spare hosts, which replaced the worst ones after each run; that lowered the mean from 18% to about 11% once, and hardly at all the second time.
The rate is 150,000 a second unless stated. "Unresolved" means that over 1% of the payments had no receipt 30 s after the load.

| Build | Workload | Steal, % | Committed a second | Commit p50 | Commit p99 |
|---|---|---|---|---|---|
| b2be7f38 with 786ca73f | `main` | 6; 34 | 149,980 | 164 | 290 |
| b2be7f38 with 786ca73f | `main-crash` | 6; 36 | 149,849 | 184 | 1,942 |
| About 2fcf303c, with a34d524e and e86eb8ee | `main-crash` | 17; 63 | 99,191 | 317 | Unresolved |
| a34d524e | `main` | 18; 58 | 149,980 | 259 | 563 |
| a34d524e | `main-instant` | 13; 53 | 74,976 | 209 | 401 |
| a34d524e with e86eb8ee | `main-crash` | 12; 51 | 127,555 | 256 | Unresolved |
| a34d524e | `main-byzantine` | 11; 39 | 149,854 | 346 | 1,488 |
| a34d524e | `target` | 10; 55 | 235,799 | 1,135 | 24,117 |
| c48e4cbc | `main` | 17; 62 | 149,980 | 319 | 928 |
| c48e4cbc | `main-feeds` | 15; 51 | 149,980 | 276 | 670 |
| c48e4cbc | `main-crash` | 14; 48 | 123,121 | 276 | Unresolved |
| 047f9a2 | `main` | 15; 63 | 149,980 | 308 | 1,390 |
| c48e4cbc | `main` | 15; 53 | 149,980 | 233 | 1,133 |
| 703b64e0 | `main` | 21; 57 | 149,820 | 247 | 557 |
| 047f9a2 | `main` | 18; 58 | 149,820 | 259 | 1,544 |
| 703b64e0 | `main-crash` at 75,000 | 18; 56 | 74,922 | 198 | 839 |
| 047f9a2 | `main-crash` at 75,000 | 17; 52 | 70,176 | 244 | 6,193 |
| 703b64e0 | `main-change` | 16; 53 | 149,872 | 208 | 840 |
| 703b64e0 | `main-byzantine` | 16; 54 | 149,872 | 351 | 995 |
| 703b64e0 | `main-crash` at 75,000 | 17; 70 | 58,472 | 200 | 12,321 |
| 047f9a2 | `main-crash` at 75,000 | 19; 46 | 74,917 | 240 | 965 |
| 703b64e0 | `main` | 15; 61 | 149,852 | 179 | 281 |
| 047f9a2 | `main` | 21; 58 | 149,852 | 263 | 451 |
| 703b64e0 | `main-crash` at 75,000 | 16; 58 | 74,860 | 197 | 1,421 |
| 047f9a2 | `main-crash` at 75,000 | 16; 54 | 74,847 | 241 | 1,614 |
| 703b64e0 | `main` | 19; 68 | 149,734 | 225 | 521 |
| 047f9a2 | `main` | 21; 65 | 149,734 | 333 | 2,933 |
| 703b64e0 | `main-byzantine` | 21; 60 | 103,970 | 8,045 | 27,591 |
| 703b64e0 | `main-crash` | 17; 56 | 128,915 | 272 | Unresolved |
| 703b64e0 | `main-instant` | 17; 60 | 74,840 | 205 | 553 |
| 703b64e0 | `main-byzantine` | 18; 57 | 121,368 | 2,345 | 13,279 |
| 703b64e0 | `catch-up` | 15; 54 | 149,820 | 170 | 443 |

No run lost a payment or forked. Every run with a fault exceeded its longest wait. The second `main` of c48e4cbc replaced a timely leader in its first second, and in the last `main` of 047f9a2 a validator had not caught up after 10 s.
Five further runs missed their start time or had an invalid argument, and have no result.

### What they showed

**The collapse is gone where the survivors have the CPU time, and remains where they do not.** The one `main-crash` whose worst survivor had a steal of 36% carried the whole load. The four others each had survivors at about 50% or more, and these were up to 30 s behind before the crash.
No `main-crash` of the final build ran on quiet hosts, so the later changes have only the simulation's figures: [direct copies for a dead relay](hot-lanes.md#when-relays-crash) and [ordering beside a survivor with gaps](bare-quorum.md#a-survivor-with-gaps).
At half of the rate, the two versions cannot be told apart with 31 down: each had one run of three with a p99 over 6 s. The leader's crash costs about half of what it did.

**Commits go on without result certificates** since 786ca73f. A node learns revocations from its own execution, so a submission needs no certified state. 15 s of payments may await settlement, and the executed blocks that wait for certificates may take 640 MiB instead of 96.
That does not help a survivor that is 27 s behind and executes only at the live rate, as at least two runs had: commits resumed, and then stopped at that bound.

| What still delays a bare quorum | Evidence | An idea that was not tried |
|---|---|---|
| Old pushes arrive before new ones | After the crash, one survivor received about 350 MB that it had not requested, over 5 s. They probably waited in socket buffers, which the owner's test for congestion does not see | Bound those buffers by the round trip |
| A lagging host fetches slowly | Sources declined more bytes than they served to it, and declined bytes count against its pace. It fetched 5 to 10 MB/s | A rank for validators that a quorum needs |
| Rate control misses a queue | With 31 down, its estimate is the minimum over the live peers. 12 of one host's 32 control links were seconds late while it raised its limit for catch-up | The delay of the fastest quorum, for that limit alone |
| Starvation lowers the ledger's rate | In the third `main-byzantine`, the rate fell to about 55 MB/s while correct hosts were 15 to 25 s behind | None. Whether the earlier end of pushes to a congested peer makes this more likely was not measured |

**Huge pages** for the allocator ran on every second host of one run. The median validator used 2.25 cores instead of 2.32, and 1,288 MiB instead of 1,142.

**`target`** saturates these hosts at 250,000 a second: they were 11% idle, and execution, which has the lowest priority, fell behind.
