# Defects that were suspected, or seen once

A model that wrote none of the code tried to reproduce each at 7f9e12b, on one busy machine of 32 cores. The runs of real processes are scaled down, and each ran once.

| Suspicion | Method | Outcome |
|---|---|---|
| A validator's memory grows | `endurance` for 30 minutes with archiving: 4 validators, one on slow links; 100,000 accounts; 10,000 payments a second | **No heap leak found; resident memory is not shown to be flat.** No violation in 18 million payments, and a peak of 336 MiB. But the medians of the first and last five minutes are 198 to 231 and 221 to 273 MiB. That is 1.6 to 3 bytes per payment; the last 20 minutes on 16 hosts had 2.4. The growth came in two steps, with a fall between them. See [the heap profile](#the-heap-profile) |
| Hosts deliver no result | `main-change`, `main-feeds` and `main-leaders` with 7 validators and 500 payments a second, each validator under its own `vatrena-bench host` on loopback. The last had three Byzantine validators, two of them leaders | **Not reproduced.** Every result arrived, within 13, 10 and 36 s of the load's end, without a violation. A host may wait 210 s for a catch-up before it reads its log, so a script must wait longer than that |
| A starved host explains the collapses | `tight-links-crash` with 3 of 7 validators down, and a tenth of the load and the links; then again with the load process stopped for 4 s | **Consistent.** The longest wait was 711 ms, and 5,303 ms with the stop. The backlog drained in 7 s, and every payment settled. The original waits of 16 to 22 s did not occur |
| Seed 4095840 | Its scenario, printed at 6ce8c64, with 100 consecutive seeds | **No longer fails:** 21 failures at 6ce8c64, none now. The longest recovery is 3.9 s |
| Seed 4017225 | The same | **No longer fails:** 6 failures, none now. The longest recovery is 1.9 s |
| Seed 4072238 | The same, with 1,500 seeds now | That seed passes. **Two others fail,** by [a slow catch-up](bugs/bug-slow-catch-up-on-narrow-links.md) |
| Relaxed checks | Read against the verdicts for [consensus](weakened-consensus-tests.md) and [lanes](weakened-lanes-tests.md) | Each has a verdict, and each named test exists. The benchmark's P4 check stays weak on noisy hosts |
| State requests and saved-up complaints | Not run again | [Measured before](weakened-consensus-tests.md#attacks-that-were-only-reasoned-about), except for the delay of a barrier |
| Forged answers, and a chain of small batches | Not run again | [Bounded, with tests](bugs/bug-uncharged-record-reads.md) |

`crates/simulator/tests/earlier_scenarios.rs` keeps the three scenarios.

## The heap profile

One run of `endurance` for 18 minutes on the same machine: 4 validators, 20,000 accounts, 15,000 payments a second without ids, archiving, and no link delays.
It had no violation in 16 million payments. One validator was 3b614a0 built with the system allocator, under heaptrack. The others were a release build of about that commit, with mimalloc.

| Mean MiB in the two minutes from minute | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 |
|---|---|---|---|---|---|---|---|---|
| Live heap of the profiled validator | 114 | 90 | 107 | 115 | 106 | 79 | 85 | 88 |
| Its resident memory, with the profiler's | 269 | 333 | 344 | 348 | 357 | 359 | 363 | 377 |
| The largest resident memory of the others | 237 | 264 | 277 | 272 | 267 | 284 | 297 | 306 |

Resident memory grew again, and the live heap did not. It varied with the validator's share of the clients, and was 110 MiB in the last seconds.
So no collection explains the growth. Free memory that the allocator retains after bursts would, but that was not measured, and the run is too short to show a plateau.

These allocations grew steadily from minute 2 to minute 16:

| Allocation | Growth | Bound |
|---|---|---|
| The witness queue's nonces | 814 KiB, flat from minute 14 | 4,096 per peer |
| The fences of the sequence index | 252 KiB, or 0.02 bytes per payment | 8 MiB per run, and runs are merged |
| The accounts' ranges of sequences | 214 KiB, or 0.02 bytes per payment | 65,536 per account |

The id filters are outside the heap, and this workload has none. They take 2.5 bytes per id, up to `id_filter_mib`.
