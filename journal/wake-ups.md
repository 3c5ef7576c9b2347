# Wake-ups by thread, and which ones were removed

## Problem

A host with a high steal is slow to wake a core, and in a virtual machine a context switch costs 30 to 40 µs of CPU time. [An earlier entry](speed-of-0.7.0.md) gave 48,000 context switches a second, but not by thread.
The benchmark's report now has `thread_switches_per_second`.

## Where they are

Eight validators on a dedicated machine, each with the clients of a median validator of `main`: 470 connections and 2,340 payments a second. Blocks, batches and wake-ups had the intervals of 64 validators.
A validator of `main` receives eight times as many batches and votes. But `bulk` and `control` wake at most about once per millisecond, and `batch-writer` syncs at most every 3 ms.

| Threads | Context switches a second | Cause |
|---|---|---|
| `api-N` | 2,590 | One for each submission. The switches took two fifths of these threads' CPU time |
| `batch-writer` | 1,700 | Four or five for each sync: its queue, the data, the metadata and the flush |
| `bulk`, `control` | 910, 670 | Paced by `wake_interval_us` |
| `batch-check` | 480 | One for each round, and preemptions |
| All others | 1,800 | About 450 are idle threads that check for the stop signal |
| **All** | **8,150** | |

The number of threads hardly matters, since most of them are idle.

On 64 hosts, before the changes below, a validator of `main` had 9,785 switches a second: 2,299 in `api-N`, 1,737 in `batch-writer`, 1,041 in `bulk`, 974 in `control`, 806 in `verify`, 598 in `batch-check` and 450 in `freshness`.
Its host had 64,600. **So the 48,000 were a wrong reading:** they were the host's, and most of those belong to the tunnel between the virtual machines.

## Changes

Three alternating runs of 9 s on that machine. Each column adds one change.

| | Before | `bulk` authenticates | The API threads pause |
|---|---|---|---|
| Context switches a second | 8,196; 8,052; 8,164 | 7,521; 7,278; 7,601 | **6,587; 6,410; 6,493** |
| `bulk` and `batch-check`, millicores | 139; 139; 120 | 108; 119; 103 | 118; 120; 113 |
| `api-N`, millicores | 256; 296; 255 | 258; 292; 244 | 232; 242; 221 |
| Commit p50, ms | 54.8; 58.6; 55.2 | 54.7; 58.4; 53.5 | 55.9; 56.0; 54.7 |
| Commit p99, ms | 87.2; 92.7; 87.5 | 87.8; 90.9; 86.5 | 87.7; 87.8; 86.8 |

### The bulk thread authenticates received batches

It is awake anyway, and the bytes are in its cache. That removes one sleeping thread from the path of every batch to its acknowledgement. The workers get a round if `bulk` has unread input, or has spent a third of its time on rounds.
In `capacity` at 150,000 payments a second, both threads together took 1.97, 1.82 and 1.97 µs per payment instead of 2.29, 2.12 and 2.04.

Twelve validators at 72,000 payments a second overloaded the machine and its one disk. There the commit p99 was 381, 290 and 204 with this change, and 166, 313 and 172 without. The machine's host withheld more CPU time in the former runs.

### The API threads pause

While a thread gets more than 1.5 submissions per interval of 4 ms, it reads its sockets only at the end of each interval. [A pause of 1 ms](packets-and-wake-ups.md) had failed, because most intervals were empty.
Answers to payments end a pause, and reads or unsent output suspend the pauses. The first read after a quiet time still waits for up to 4 ms.

**The first version added 4 to 5 ms to every commit.** The first submission of an interval triggered the seal, so the others missed that batch, and the total wait did not count the pause.
Now the pause counts as waiting time, and the ingress takes the submissions that arrive while it verifies a batch.

## A starved host

With 31 validators down, one survivor had a steal of 57%, and every batch needed its attestation. Dissemination took 325 ms instead of 77. That host used about 2.4 cores, while 7.3 of its 8 vCPUs were runnable.
The `verify` threads were runnable for 4.2 of those, and ran for 0.9. A hypervisor shares a machine's time equally among its runnable vCPUs, so a nice value does not protect the threads that acknowledge. Only fewer runnable threads can.

| Change | What it does |
|---|---|
| Early checks | One thread verifies stored batches, in rounds of 2,048 to 4,096 signatures, before a block orders them. A block then needs no burst of four or more threads, and often none |
| A limit on threads | While verification takes 1.5 times its CPU time, one thread runs, and one more for every 6 waiting jobs, until a job has waited 200 ms. The state tree then uses its workers only for a backlog of 8 checkpoints |
| Priorities | `bulk`, `batch-check` and `batch-writer` have nice -5, if the process may set that |

`spare_starved_host = false` turns the last two off.

`local-slow-crash` gives two of 16 validators half of one core, and then kills 7 others. Three alternating runs of 15 s on a dedicated machine without AVX-512, in ms:

| | `spare_starved_host = false` | `true` |
|---|---|---|
| Commit p50 | 290; 293; 216 | **157; 151; 157** |
| Commit p99 | 847; 807; 510 | **413; 397; 355** |
| Settlement p50 | **710; 730; 568** | 1,721; 1,602; 1,353 |
| Settlement p99 | **1,447; 1,443; 980** | 2,751; 2,118; 2,470 |

**That first limit was wrong.** It counted only jobs, and with small blocks the 40 jobs that start 8 threads take 2 s to arrive. In three runs of the full 25 s, a settlement took up to 3,252, 3,680 and 3,644 ms, against the workload's bound of 3,000.
With the priorities and without the limit, it took up to 1,887, 2,053 and 2,759, at a commit p99 of 786, 849 and 1,102. So the limit now ends once a job has waited 200 ms.
On a busy machine, with AVX2 forced, the first limit then took up to 4,103 in one run, and the final one 2,075 and 2,252 in two. The commit p99 was 659, against 673 and 927. So a host with no CPU time to spare may lose the gain in commits.

On 64 hosts with 31 killed, the slowest survivor had a steal of 45%. The final limit has not run there. These runs have the first one, and the other survivors' steal varied between them:

| | 0.7.0 | `spare_starved_host = false` | `true` |
|---|---|---|---|
| Commit p50 | 449; 523 | 317; 498 | 255; 327 |
| Commit p99 | 721; 973 | 601; 1,442 | 522; 1,002 |
| Settlement p99 | 1,188; 1,935 | 804; 1,764 | 664; 1,340 |
| That survivor's `verify` threads that were runnable without a core, in the first runs | 3.26 | 0.49 | 0.20 |

So the early checks removed most of the runnable threads. A healthy validator had 7,683 context switches a second, and took 2.09 cores against 2.07 for 0.7.0, which skips a third of the signatures.

**The first early checks repeated work.** A block's job verified the batches of a running round again, so `verify` took 2.6 to 2.7 µs per payment in `capacity`, and up to 7.3 with AVX2.
The reader now waits for such a round, and it takes 1.8 to 1.9, or 4.7 to 5.3.

An early round does not isolate a forgery, since a batch that is never ordered could then cost ten times as much without a ban. A failed round marks nothing, and pauses the early checks for 10 s.
So a Byzantine owner can keep them off without a ban. Every block is then verified after its finality, as in 0.7.0.

## Considered and not built

| Option | Why not |
|---|---|
| One thread drives all API runtimes under a light load | It would save about 700 more switches. But the receipts of a block, about 120 writes, would no longer be sent by four threads at once, which adds an estimated 1 to 3 ms |
| Fewer waits per sync | In a C program, a direct append and its sync waited 3 to 4 times, with or without `fallocate` or `O_DSYNC`. Only overwriting a zero-filled file took 2, and that doubles the bytes written |
| `batch-check` also writes | A slow sync would delay the hashing of the next group |
| `SCHED_IDLE` for `verify` | The hypervisor ignores it too, and on a busy machine settlement would stop |
| Longer pools: `verification_pool_us = 8000` and `wake_interval_us = 2000` | It saved 0.13 cores, and added 19 ms |
