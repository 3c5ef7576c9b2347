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

## Next

Submissions need only the node's own execution to know every revocation. With that rule and a larger backlog of executed blocks, commits could go on for about ten seconds without certificates.

## Questions for the release

5. Do the [fixed deadlines](fixed-deadlines.md), and commits that go on without result certificates, remove the collapse? One machine cannot run 64 validators at this rate.
6. What are the figures of the main workloads, beside those of 0.5.0 on the same hosts in the same minutes?
