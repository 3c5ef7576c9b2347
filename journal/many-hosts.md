# Running on 64 hosts

Every run here used virtual machines with 8 AMD EPYC vCPUs each, joined by a user-space tunnel that takes about two of
those cores at full load. `docs/performance.md` has the current figures; this is how they came about.

## The floor of these hosts

The workloads add 1-5 ms to a control message. On these hosts one takes 7 ms at p50 with 16 validators and a tenth of the
load, and 11-12 ms with 64 at full load, with a p99 of 35-50 ms. A payment needs ten such messages after its batch, and
two more to and from the client. That alone is 130 ms; the batch's shaped journey is another 80, and the two intervals 30.
The estimate in the starting design, 150-190 ms at p99, assumed 3 ms hops.

The hypervisor withholds 4% of a host's CPU time at the median. In each run a few hosts lose 25-55%, and which ones
changes within minutes: one went from 0.3% to 28% between two runs. Such a host misses Δ and cannot take 77 MB/s. With
everyone up, it only spoils the tail of its own clients. With 31 faulty it is a 32nd fault, and sets everyone's pace.

## `main`, in order

Commit latency after 5 s, one run each unless a range is given.

| Change | p50, ms | p99, ms |
|---|---|---|
| First run on 64 hosts | 394 | 731 |
| The leader leaves the narrow setting; early announcements | 262 | 437 |
| CUBIC | 216-224 | 304-375 |
| 35 ms blocks; distant owners relay | 226 | 331 |
| 60 s runs instead of 15 s | 215-245 | 325-470 |

## The back-off did more harm than the queue it guards against

It cuts the bulk rate when control messages queue. Four versions met these hosts:

1. *The median delay over Δ/4.* Scheduling noise exceeded that. With 16 validators one fell 5 s behind, and hot lanes
   took 460 ms.
2. *The median of per-link minima over Δ/2.* Only starved hosts triggered it, but for them a cut really does lower the
   delay, so the cuts were kept, down to 10% of the link. `main-crash` left 1.7 and 4.5 million payments unresolved.
3. *Not below 40% unless the delay exceeds 1.5Δ.* One burst of steal did exceed it. That host stayed at 11% for 30 s, the
   network with it, and 521,370 payments were unresolved.
4. *Not below 55% while the host reports steal, or while only a bare quorum is connected.* `main-crash` carried the full
   rate with nothing unresolved.

A plain floor of 40% was tried between 2 and 3 and dropped: it fails the unit test of a link at a quarter of its
configured rate, which is the case that the back-off exists for.

## A throttled validator never caught up

After the load had ended, one validator stayed at height 608 of 1,546. Its fetches queued behind its own limit for longer
than their timeout, so each was sent again to another peer, and the duplicates filled the link. Requests are no longer
repeated while the ingress rate is used up, and the window follows that rate. On one machine, with a validator on
20 Mbit/s under a 33 Mbit/s ledger, a 12 s run ended after 37 s instead of 44 and 52.

That window, 150 ms at the ingress rate, ignored the round trip. CI's 300 seeds passed, but 40 of 100,000 missed the
progress bound. It may also be why slow members were so often behind on 64 hosts; the fix has not run there. With seven
validators on one machine, a 12 s load, and the time until the run ended:

| Window | Failing seeds | One member on 20 Mbit/s | One member 1-1.5 s away, down for 8 s |
|---|---|---|---|
| 150 ms | 40 | 33-36 s (five runs) | 48, 53 s |
| Plus the median round trip | 4 | | |
| And at least 2 MB | 0 | 37, 44 s | 25, 25 s |
| Without the round trip while saturated, since it includes the queue (`1acb3b3`) | 0 | 35, 35, 36 s | 25, 26 s |

`local` took 176, 162 and 159 ms at p99 before, and 148, 147 and 145 after. The runs were not alternated, so that is not
evidence of a gain.

## Admission made commits wait for settlement

With 33 validators up and one of them replaying its log after a restart, results got no certificate for 5 s. The admission
window was released at settlement, so everyone refused, and commit p99 was 6.8 s although blocks kept finalizing
(`admission-control.md`).

## With 31 down, Δ must be true

When every validator is needed, each step waits for the slowest of 33, and a validator without timely links to all the
others does not vote on its timer. At Δ = 50 ms, 1.5% of messages were late; honest leaders were blamed seven times in
30 s, and p99 was 4.3 s. At Δ = 100 ms, 0.1% were late, no leader changed after the one that was killed, and p99 was 0.8 s.

## Readers of the whole log fall behind

The four readers of `main` are 14-19 s behind at p50. The guess was cold reads of old segments, so `c1d7dbc` prefetched
ahead of a reader. The lag did not change, and the commit was reverted. The cause is not known.

## Mistakes in measuring

- A script that chose the hosts with the least steal read "0 stopped" as the steal figure. Two clusters were believed
  to have none, and a comparison of settings on one of them (`intervals.md`, cluster C) is noisier than it looked.
- Consecutive runs with one seed share a chain id. A host that was still draining the previous run served its log to the
  next network, which finalized blocks whose bodies then disappeared. That run was discarded, and each run has its own seed.
- The short runs cut the time for catching up to a few seconds, so the checker reported the slow members as behind
  (P5). Only runs with the full drain are quoted as free of violations. In the last `main` run, validator 60, a slow member
  on a host with 49% steal, was at height 941 of 1,631 after 35 s. Restarted on the same disks, all 64 logs were complete.
- Three hosts' results were not collected in the series at `c1d7dbc`. Client figures are whole; three logs went unchecked.
- The first power cut of all 16 validators at full load lost nothing, but the backlog took 45 s to drain, with 7.7 million
  retries (`admission-control.md`).
