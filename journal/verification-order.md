# Which validators check a batch, and in which order

## Problem

Every validator checked every signature, although only a quorum must. A batch at a finalized lane height skipped the check, but that
was decided once, on arrival. On a CPU without AVX-512 IFMA, verification was half of a validator's time (0.67 of 1.39 cores in `local`),
and settlement waited for the slowest verifier's backlog.

All runs below are on a dedicated 32-thread AMD EPYC **without IFMA**, on tmpfs, with a load of 8 s unless stated. Nothing was timed with
IFMA or on separate hosts. No run that finished had a violation. Figures are commit p50 / p99 in ms, and one figure is one run.

The tables omit each series' first run, on a cold machine: `local` took 274 / 1,197 before the change, and `unshaped-16` at 45,000 took
507 / 936 with authentication on arrival. In the first series `local-64` took a p99 of 2,890 before, and 3,602 to 4,260 with rotating rounds.

## Roofline

µs per signature with distinct keys on a busy Zen 5 core, the minimum of 40 timings. AVX2 is that core with IFMA detection disabled.

| Batch size | 1 | 2 | 9 | 33 | 128 | 800 | 3,200 | Signing |
|---|---|---|---|---|---|---|---|---|
| IFMA | 14.3 | 14.2 | 12.1 | 6.6 | 5.5 | 4.0 | 2.9 | 6.8 |
| AVX2 | 36.6 | 27.0 | 16.2 | 15.9 | 12.4 | 10.7 | 10.6 | 17.2 |

On the dedicated machine a thread of `verify` needs about 18 µs per payment in full pools, hashing included. The floors count q checks per payment:

| Workload | All check, cores | A quorum checks, cores | Everything else, measured |
|---|---|---|---|
| `local` | 8.6 | 4.9 | 11.5, and 4.3 in the load generator |
| `unshaped-16` | 28.8 | 16.2 | 9.5 and 5.7, already at 60,000 a second |
| `local-64` | 5.8 | 3.0 | 22, of which `control` takes 14 |
| `unshaped-64` | 23.0 | 11.9 | 19, of which `control` takes 12 |
| `peak`, per host, at 5 or 18 µs | 2.5 or 9.0 | 1.3 or 4.6 | Not measured |

So on this CPU even the floor of both unshaped workloads fills the machine. With 64 validators the cost per block dominates: at 2,000
payments a second `control` still takes 0.23 core per validator for 21 blocks a second. In a profile of an overloaded run with IFMA, half of
`control` was the kernel and no function of ours exceeded 3% of it. In `local` on AVX2, field multiplication and the square roots of point
decompression are half of `verify`. One codegen unit, fat LTO and `x86-64-v3` moved the table above by no more than its noise.

## Designs

The commit "Keep the measured designs of the verifier" has all of them, selected by `MODE` and other environment variables.

First series: `unshaped-16` offered 100,000 a second. Each row adds to the one above, or varies the order as marked.

| Design | Committed per second | `local` |
|---|---|---|
| Before | 47,200, 55,100 | 122 / 186 |
| Finality waives a waiting check; rounds are paced and rotate among four threads | 60,800 | |
| Queues block without yielding | 62,700 | |
| Each lane ranks the validators, with delays of up to 400 ms | 62,400, 59,900 | 130 / 188, 132 / 196 |
| Variant: deferred checks on `SCHED_IDLE` threads | 63,100, 58,900 | 122 / 167 |
| Variant: deferred checks only once they are due | 60,100, 61,600 | |
| Variant: niceness 10 | 62,200 | |
| Variant: one thread | 65,800 | |

**A wrong guess:** that the order would be the largest gain. By itself it gained nothing here, and neither did the queues beyond noise.
With a standing queue of 280 ms most deferred checks become due before finality. The last row showed what mattered: fewer runnable
threads and larger pools. So the second series varies how threads join; all of its designs have the waiver and the ranks.

| Design | `local` | `verify`, cores | `unshaped-16` at 50,000 | At 65,000 |
|---|---|---|---|---|
| Before | 144 / 234, 135 / 240 | 0.67 | 236 / 426; settle p99 1,044 | |
| Every thread authenticates on arrival, as before | 141 / 222, 136 / 200 | 0.67 | 148 / 263; 328 | 826 / 1,916 |
| **One thread while it keeps up** | **125 / 170, 121 / 165** | **0.61** | **145 / 217; 263** | |
| The same, and another joins for any pool of 100 KiB | 139 / 192 | 0.62 | | |
| The same with niceness 10 | 122 / 160 | 0.60 | | |
| Another joins only for due checks | | | 154 / 243; 269 | 406 / 697 |
| The same with pools of 100 KiB | 119 / 155 | 0.61 | 115 / 210; 237 | 430 / 772 |

The unshaped runs and the last row used delays of up to 800 ms. `local-64` at 2,000 a second took 273 / 482 before and 296 / 503 with the chosen design.

## Decision

The bold row, with delays of up to 8Δ. The last two rows are faster on one saturated machine, but they defer checks beside idle cores. On
separate hosts, every lane with a slow or silent validator in its first quorum would then wait. Lower thread priorities gained little, and
let any other process on the host delay acknowledgements. The price of rounds is that a batch's write can start up to one round later.

Three alternating runs of the final code, with `local` for 20 s. The machine's host was heavily contended at first and recovered steadily,
which favours the later run of each pair. Only the last three columns had under 5 s of waiting for the host, so this is weak evidence.

| Workload | Before | After | Before | After | Before | After |
|---|---|---|---|---|---|---|
| `local` | Over the 40 s limit | Over it | 1,271 / 2,247 | 164 / 278 | 166 / 301 | 119 / 160 |
| `unshaped-16` at 50,000 | 9,347 / 17,367 | 2,523 / 3,932 | 1,500 / 2,531 | 236 / 450 | 300 / 523 | 143 / 253 |
| `unshaped-16`, 6 s, per second | Over the limit | 36,000 | 40,100 | 60,000 | 59,400 | 74,600 |
| `local-64`, 6 s, p99 | Over the limit | 14,271 | 5,354 | 5,517 | 5,337 | 3,090 |

## What remains

No target is met in the worst of three runs. `unshaped-64` carried 10,700 a second before, and 10,400 with the fourth design of the first series.
Not built: fewer control packets per block, one batch verification for headers and payments together, and a run with f silent validators under a backlog.
`packets-and-wake-ups.md` continues from here.
