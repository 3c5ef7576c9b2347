# Cache misses and hand-offs in execution

## Problem

[On 64 hosts](hosts-at-0.7.0.md) at 150,000 payments a second, execution, its hashes, its indexes and its snapshots took 0.53 cores, and a backlog executed at 250,000 to 340,000 a second. The profile was mostly waits for memory:

- `authorize_transaction` read the first byte of each transaction's encoding, which nothing had prefetched. That was four fifths of the function.
- A payment looked up its two accounts six times, and `hashbrown` takes two dependent misses whose addresses cannot be prefetched.
- The state hasher spent over a quarter of its time on increments: it sorted, compared and cloned every changed account at every checkpoint.
- The first change of an account in a checkpoint cloned it. So the next insertion allocated and copied its ranges of sequences, and another thread freed the old ones.
- `result-builder` read every transaction again on another core, and the executor waited for it at each block.

## Method

`vatrena-bench capacity --cores 8` at 150,000 a second, with a million Zipf accounts, 24 senders and the sizes of `main`. For this the benchmark sealed a batch every 0.5 ms, so batches had about 75 payments, as with 64 lanes.
The replays read a log of 3.9 million such payments, which c3da6256 had written, on three cores. They skipped the signatures, and compared every result and state root with the stored certificates.
The machine is an EPYC with AVX-512 and had a load average of 50 to 170, so differences under 10% are weak evidence. The builds after the baseline also have the faster hashing of Merkle nodes, unless they are step 1.

## Changes

| Step | Changes |
|---|---|
| 1, 821911a9 | The version byte comes from the decoded transaction. An account is looked up once, in a table of one miss; the index's tables use it too. The executor hashes the results itself. An increment keeps two bits per account, and copies the accounts once |
| 2, eeaa7191 and b395881a | Earlier versions are balances and flat copies of ranges. The lookahead spans batches, and includes the block's ids. Reads of a backlog span blocks. The feed index sorts in buckets. The index's tables are reused, and an increment is encoded in steps |

The changes within a step were measured apart only as far as they are on different threads, or appear below.

µs of CPU time per payment, in alternating runs of 9 s with three seeds:

| Threads | c3da6256 | Step 1 | Step 2 |
|---|---|---|---|
| Executor and result builder | 1.50; 1.36; 1.36 | 1.12; 0.99; 1.10 | 0.94; 0.79; 0.83 |
| State hashing | 1.05; 0.88; 1.01 | 0.71; 0.62; 0.68 | 0.78; 0.63; 0.71 |
| Feed index | 0.22; 0.25; 0.21 | 0.23; 0.21; 0.16 | 0.10; 0.13; 0.13 |
| Sequence index | 0.11; 0.13; 0.14 | 0.14; 0.12; 0.07 | 0.15; 0.11; 0.12 |
| Increments | 0.08; 0.05; 0.11 | 0.07; 0.04; 0.03 | 0.01; 0.01; 0.02 |
| **All of execution** | 3.00; 2.69; 2.88 | 2.32; 2.00; 2.08 | 2.03; 1.71; 1.84 |
| With two ids: executor and result builder | 1.62; 1.48; 1.69 | | 0.97; 0.88; 0.84 |
| With two ids: all | 3.00; 2.65; 3.12 | | 2.28; 1.88; 2.01 |
| Instant: executor and result builder; one run | 4.03 | | 2.56 |

The settlement latency of these runs did not change beyond their noise.

Replays, in thousands of payments a second:

| Source | c3da6256 | Step 1 | Step 2 |
|---|---|---|---|
| tmpfs | 696; 707; 649 | | 987; 943; 871 |
| tmpfs, in two runs at a load average of up to 400 | 274; 479 | | 365; 554 |
| ext4 without the page cache | 509; 559; 499 | 879; 569; 499 | 671; 617; 512 |
| Each read delayed by 0.5 ms, and one in a hundred by 20 ms | | 252; 237; 236 | 424; 433; 415 |

The last row is the gain of the reads that span blocks; six threads then read all the time. On tmpfs the executor no longer sleeps: it runs or waits for a core 94 to 97% of the time.

**Costs.** The table of names takes 13 to 16 bytes per account instead of 6 to 11, by calculation. A third table of the index can exist, with 20 MiB. The state hasher copies an increment's accounts in one go, every 500,000 transactions.

## On hosts

[One run](speed-of-0.7.0.md) of `main` with df2a5d03, on slower CPUs than the first, sampled each second. Without steal, a backlog executed at 122 blocks a second, or about 950,000 payments, and then waited for the next stored block.
With 1.9 to 2.6 cores of steal it executed at 60 to 73 blocks a second, or about 470,000 to 570,000 payments.

## What did not gain, or was not built

- **Prefetching one transaction at a time,** between the executions of earlier ones, was slower than short loops. The samples are on the first prefetch of each account, so it probably waits for the TLB and holds up what follows.
  The executor took 0.94 and 1.04 µs with groups of 1, 0.87 twice with 8, **0.84 twice with 32**, and 0.87 and 0.90 with 64 and no distance between the stages.
- **Step 2 did not speed up the state hasher,** although it no longer frees the earlier ranges.
- **A purge delay of 30 s instead of 4 s** in the allocator cut the page faults from 0.5-1% of a validator's time to under 0.1%, for 70 MiB. Most of them were the increment's buffer, so that was fixed instead.
- **Hashing the result trees of several batches together** would fill the 16 lanes, for an estimated 0.02 µs.
- **Hashing only some checkpoints of a backlog** would save up to 0.5 µs there, but a node would no longer compare every state root.

## What stands in the way

No function of the executor has over 15% of it; the largest is the lookahead's wait for memory, and then SHA-256. In a backlog, the checkpoints that wait for the hasher share their ranges, so the executor copies those again.

On a host with steal, the executor waits for a core 20 to 40% of the time. In `main-instant`, one such host's executor ran for 0.53 to 0.65 s and waited for 0.32 to 0.40 s of each second, and fell behind. A higher priority for it was not tried.
Half of `snapshot-writer`'s time on hosts is the kernel's allocation of page cache. Direct writes would remove that, but a restart would then read the snapshot from the disk.

SHA-256 is 45% of the state hasher, or about 0.35 µs. That follows from the tree and from the checkpoint every 100 ms, which [current balances](current-balances.md) need.
A longer window under load is the next lever, and a change of the protocol.
