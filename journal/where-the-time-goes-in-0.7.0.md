# Where the time goes in 0.7.0

`d7f18dcd`, on 64 virtual machines with 8 vCPUs and AVX-512 IFMA, and 24 load hosts, at 150,000 payments a second with Δ = 100 ms. Each figure is one run, leaves out the first 5 s, and is in ms.
A host's *steal* is the share of its time that the hypervisor withheld. The mean was 4 to 8%, and 30 to 50% on a few *slow hosts*. The history check found no loss, fork or wrong read. It covers every run but the one marked *.

## The table

| | Healthy (`main`) | 31 down, two slow survivors | 31 down, the calmest survive | 31 lying |
|---|---|---|---|---|
| **Limit,** commit p50 / p99 | 110 / 150 | 110 / 150 | 110 / 150 | 110 / 150, and 700 per lying leader |
| Commit p50 / p99 | 156 / 332 | 541 / 1,294 after the crash | 293 / 438 after the crash | 198 / 758 |
| The median load host's p99 | 204 | 1,255 | 380 | 753 |
| **Phases:** a host's mean; half / 90% / last of the hosts | | | | |
| Sealing a batch | 22 / 25 / 27 | 17 / 19 / 31 | 17 / 18 / 19 | 17 / 25 / 27 |
| From there until a quorum holds it | 76 / 93 / 1,191 | 272 / 289 / 316 | 99 / 103 / 106 | 96 / 105 / 129 |
| From there until its block is final | 52 / 59 / 66 | 308 / 314 / 320 | 169 / 170 / 178 | 91 / 94 / 100 |
| From a block's timestamp until it is final | 39 / 55 / 59 | 266 / 282 / 312 | 153 / 169 / 172 | 40 / 58 / 64 |
| ... until it is executed | 83 / 124 / 6,427 | 312 / 346 / 842 | 181 / 197 / 205 | 246 / 333 / 353 |
| ... until its results are certified | 106 / 136 / 6,429 | 904 / 919 / 921 | 236 / 252 / 255 | 328 / 362 / 383 |
| **The 8 cores** of the fastest 90% | | | | |
| Computing: signatures; execution; checks of batches; consensus | 0.55; 0.34; 0.23; 0.23 | 0.85; 0.34; 0.20; 0.18 | 0.85; 0.32; 0.20; 0.18 | 0.76; 0.38; 0.24; 0.30 |
| Sending: bulk and API threads; the kernel and the tunnel | 0.59; 1.41 | 0.69; 1.43 | 0.70; 1.45 | 0.87; 1.65 |
| Disk: writer threads; waiting for it | 0.24; 0.10 | 0.25; 0.09 | 0.23; 0.09 | 0.24; 0.10 |
| Steal | 0.29 | 0.19 | 0.20 | 0.36 |
| Idle, and what for | 3.9, links and votes | 3.6, the slow survivors | 3.6, Δ | 2.9, withheld batches |
| Cores of the median validator | 2.2 | 2.6 | 2.6 | 2.9 |
| **Why the last were last** | Four slow links. Three load hosts had 97% of the slowest 1% | A steal of 48 and 37% | No validator; two load hosts had 74% of the slowest 1% | A censoring leader: one second had 94% of the slowest 1% |

The limit is [this floor](packets-and-wake-ups.md): the workload's bulk delay, one sealing, one block interval, three syncs and five hops of 4. It used to have Δ more with 31 faulty, which voter sets remove.
The CPU's limit is an estimated 1.2 cores.

## At the limits

| Run | Commit p50 / p99 | What it shows |
|---|---|---|
| `large-blocks`: 32 MB every 300 ms | 322 / 596 | It carries the load. A block is final 34 after its timestamp, as with 4 MB |
| `main-leaders` * | 197 / 807 | The worst second had 1,130 |
| `main-hang`: 31 paused for 23 s | 393 / 1,413 | 2,212 at the onset, and then 460 to 800. **While they caught up, 8 to 23 validators were untimely in every second** |
| `main` with 0.5% loss and 5 more delay | 207 / 324 | **8 to 14 were untimely in every second.** Packets have up to 60,000 bytes here, so bulk data lost few |
| `main-instant`, 75,000 a second | 177 / 317 | The final status took 646 / 925 |
| `target` | 899 / 7,598 | At 250,000 a second, each second's p99 was 385 to 2,720, on 3.7 cores. The burst took until the end to drain, and the load hosts were a limit too |
| Three regions, one lost, beside liars | 378 / 1,378 | Sixteen seconds exceeded 1,000, around lying leaders and a bare quorum |

An untimely validator counts toward the 31 faults on which safety rests. Without shaping, up to 28 were untimely in the first seconds of the load.

## Beside Mysticeti

The same hosts, alternately, at 150,000 transactions of 512 bytes a second, with `fsync` and without shaping, as in `workloads/main-unshaped.toml`.
Mysticeti's time has no client, signature, execution or TLS. Its three runs had round timeouts of 1,000, 250 and 100, and no other tuning. Its rounds are unpaced, which probably costs more on these hosts than on real networks.

| | Vatrena | Mysticeti |
|---|---|---|
| p50 | 93; 88; 85 | 1,278; 578; 411 |
| p99 | 154; 144; 145 | 3,969; 1,795; 4,445. Its median replica: 3,543; 1,278; 910 |
| 21 down: p50 / p99 | 198 / 263 | 367 / 910 |
| Cores | 2.1 | 1.6 |

## A slow host is slow to wake, and not short of CPU time

On the slowest of 64 hosts, 24 threads that sleep often had a steal of 4.9 cores and did a third of their work. Three threads that never sleep had 0.5, and did nine tenths.

A second probe adds a validator's traffic, on 40 hosts. Half of them answer a broadcast in 4 to 5. The last one took:

| Threads | Packets | Round trip p50 | p99 | The slowest host's work |
|---|---|---|---|---|
| 26 that sleep | As today | 194; 416 | 695; 1,033 | 40% of the median's |
| Three that never sleep | As today | 55; 103; 53 | 344; no answer; 227 | 70 to 85% |
| The same | A quarter | 40; 57; 31 | 194; 196; 109 | 70 to 80% |

An earlier series, whose phases inherited each other's backlog, had 57 to 79 at p50 for 26 threads and a quarter of the packets. So fewer packets and fewer wake-ups both help, and neither removes the tail.

**Two shortcuts failed on the real validator.** Confining it to five vCPUs gave 284 against 332 healthy, and 1,237 against 1,294 with 31 down. Keeping every vCPU busy at idle priority raised the p99 from about 230 to 1,500-2,200, in three alternations.
It probably took CPU time from the tunnel. So do the work in fewer wake-ups; don't spin on every core.
