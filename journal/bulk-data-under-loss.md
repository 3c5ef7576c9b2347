# Bulk data under packet loss

## The problem

A lane reaches each peer over one TCP connection, and 0.7.0 selected CUBIC for it. CUBIC takes every lost packet for congestion. At a round trip of 30 ms, `ss` showed windows of 27 segments at 0.1% loss and 11 at 1%, which is 10 and 4 Mbit/s. A lane of `main-crash` has 19 Mbit/s, and the busiest of `main` 41.
The benchmark's links have neither loss nor a congestion window, so no earlier figure showed it. [The choice of CUBIC](intervals.md) rested on two runs.

## Method

`scripts/lossy-network.sh`, with a round trip of 30 ms and 7 validators, on a 32-core machine that ran five to eight such networks at once and nothing else. Each cell lists the commit p99 of its runs in ms, without the first 5 s.
`lossy-bare-quorum` has three validators down, and still waited Δ for each block. `lossy-hot-lane` has one lane of 41 Mbit/s.

## Options

`9560fa40` has the first four behind an environment variable.

| `lossy-hot-lane` | No loss | 1% loss |
|---|---|---|
| CUBIC | 209; 216; 210 | 28,442; 26,345; 25,018 |
| BBR | 242; 232; 210 | 255; 250; 258 |
| BBR, restarted every 4 s | Not run | 241; 245; 250 |
| BBR, restarted every second | 210; 215; 212 | 241; 245; 239 |
| **CUBIC until a retransmission, then BBR restarted every second** | As CUBIC | **240; 245; 246** |

BBR alone ends the collapse, and has two costs. In its steady state it paces at the mean rate, so a batch takes as long to leave as the interval between batches, and a rising rate is followed by 25% in eight round trips. Every 10 s it also cuts its window to four segments for 200 ms, which is 2% of the time, and so sets the p99.
Its start-up phase paces at 2.9 times the highest rate and has no such pause. Selecting another algorithm and then BBR starts that phase again, and keeps the window.

The series for `lossy-bare-quorum` overloaded the machine, with 21 cores in use and up to 3% of the control messages over Δ. That makes it useless as an absolute figure, but it resembles a slow host, where the steady state did much worse:

| `lossy-bare-quorum`, overloaded | No loss | 0.1% loss |
|---|---|---|
| CUBIC | 477; 505; 446 | Not run |
| BBR | 3,991; 1,031; 830 | 615; 1,519; 1,681 |
| BBR, restarted every 4 s | Not run | 3,778; 2,326; 449 |
| BBR, restarted every second | 452; 460; 439 | 2,981; 581; 454 |
| CUBIC until a retransmission, then that | As CUBIC | 476; 566; 496 |

At 1% loss, the last option had 3,420, 1,487 and 2,846 in that series. It was not repeated on a quiet machine.

Not built:

- **Several connections per peer** would need about ten at 1% loss, and multiply the packets.
- **A constant window,** which the node's own pacing and grants would justify, needs either a privileged eBPF program or a transport in user space. The latter costs a system call and an encryption per 1,200 bytes, or segmentation offload.

## The choice

The last option. A path without loss behaves exactly as before, and pays no timers for pacing. A connection with unsent bytes is not restarted, so that BBR still finds a real bottleneck. Paced client connections use the same selector; they were not measured.

Alternately with its parent, five networks at once:

| | Before | `d45f865a` | Target |
|---|---|---|---|
| `lossy-bare-quorum`, 0.1% | 13,459; 14,221; 10,010 | **344; 336; 341** | 400 |
| `lossy-hot-lane`, 1% | 28,442; 26,345; 25,018 | **282; 263; 264** | 300 |

## The cost: a link that is slower than configured

BBR also ignores the loss of a full queue. `scripts/shared-queue-ledger.sh workloads/shared-queue.toml` has real queues on links of 100 Mbit/s. These are its control messages over Δ, of about 140,000 a run:

| Queue; `bulk_mbit_s` | CUBIC | With BBR |
|---|---|---|
| 5 ms; 100 | 55; 0; 0 | 0; 0; 0 |
| 5 ms; 160 | 45; 0; 0 | 0; 0; 0 |
| 200 ms; 160 | 1; 60; 1; 1; 41; 34; 319; 0 | 181; 175; 12; 332; 95; 17; 96; 48 |

The 55 and the 45 are from a run in which the machine's own host was busy. So an overstated link with a deep queue, which already breached Δ, does so more often: a median of 95 against 17. The longest delays were 109 to 142 ms against 99 to 124.

**What failed.** `041a9225` ignored a loss, and made no restart, while the smoothed round trip was 20 ms above the shortest. It had 336, 76, 187, 122 and 78 late messages, so it gained nothing. The lossy runs beside it were slower, at 339 to 366 and 285 to 383. Why it did not help was not examined. It was removed.

My guess was that the queue builds up when a catch-up starts at the configured rate. It was the total limit, which grew past the capacity under a backlog. [Raising no rate while the delay rises](rate-control.md#late-messages-during-a-catch-up) then left 0 to 43 late messages.
