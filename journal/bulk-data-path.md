# The cost of a batch from socket to disk

## Problem

At 78 MB/s, a validator receives 2,750 batches a second. [On 64 hosts](speed-of-0.7.0.md) (c3da6256), `bulk` took 290 millicores and `batch-writer` 250, for 200 to 420 syncs a second.
In the writer's profile, 49 millicores zeroed new pages of the page cache, 82 rang the disk's doorbell and switched threads, and most of the rest was ext4's work per page.

## Direct writes

A C program appended 6 batches of 33 kB and synced them, 300 times per strategy, twice. The disk was ext4 without a journal in a busy virtual machine.

| Strategy | CPU time per group, µs |
|---|---|
| One `fstat` and one write per batch, as before | 515; 523 |
| One write per group | 399; 413 |
| The same with `RWF_DONTCACHE`, or with `POSIX_FADV_DONTNEED` after the sync | 420; 420, and 398; 395 |
| **`O_DIRECT`, including the copy into an aligned buffer** | 277; 220 |
| The same after `fallocate`, or over a zero-filled file | 246; 231, and 219; 272 |

A direct write covers whole pages, so the file ends with padding. Zeros there would count as a damaged tail. The padding is instead the beginning of a record that ends beyond the file, which every release reads as a torn write.
The cost is a disk read for each batch that is read after it has left the batch cache. Before, the page cache had the last 3 to 5 s, of which the batch cache covers 3.

In a node at 65 MB/s, the median sync fell from 1.7, 3.6 and 4.2 ms to 0.7, 0.9 and 0.8, in alternating runs on an overloaded machine. The writer then synced more often, and its CPU time did not fall: 141, 71 and 78 millicores before, and 137, 90 and 112 after.
So a round of `batch-check` is now one job of the writer, which can no longer wake up for the first batch alone. And rounds are 3 ms apart instead of 2, which spends half a millisecond of that gain.

| Six validators at 43 MB/s, three alternating runs | Before | With all three changes |
|---|---|---|
| `batch-writer`, millicores | 113, 119, 112 | 76, 79, 75 |
| Verification and sync, p50 in ms | 1.6 + 1.1, 1.7 + 1.2, 1.5 + 1.0 | 1.7 + 0.7 in each |
| Sealing to a quorum, p50 in ms | 62, 65, 66 | 62, 58, 66 |
| The same, p99 | 105, 196, 141 | 139, 84, 183 |

The single job and the longer pool were not timed separately. What remains is mostly the fixed cost of a sync: four thread switches, for its queue, the data, the inode and the flush.

## The bulk thread

Its profile on hosts is flat. In millicores: wake-ups and interrupts 43, copies 26, unpacking into the batch's buffer 13, the allocator 16, AES-GCM 15, the sockets' copies 10, and the search for chain ids 5.
One thread with 63 peers, 78 MB/s each way and a queue of 200 MB in place of the cache gave these figures, in four simultaneous runs of each variant:

| Variant | Millicores in user space | Divided by the kernel's, which cancels the machine's load |
|---|---|---|
| Before | 69, 88, 89, 94 | 1.45, 1.26, 1.27, 1.22 |
| **Each chunk is packed once for all peers** | 78, 81, 83, 89 | 1.26, 1.14, 1.19, 1.18 |
| And TLS records of 4 KiB, since rustls grows its buffer in such steps for each record | 76, 77, 85, 89 | 1.27, 1.23, 1.20, 1.10 |
| Before, with the benchmark's link shaping | 111, 113, 114, 123 | 1.52, 1.47, 1.39, 1.33 |
| **Packed once** | 103, 105, 108, 88 | 1.29, 1.25, 1.28, 1.49 |
| And one allocation per read in the shaper, instead of a ring per link | 103, 107, 114, 97 | 1.33, 1.24, 1.35, 1.52 |

Packing once saves about 7 millicores. Small records halve the copies, and lose as much per record. They and the shaper's change were dropped. The shaper costs about 40 millicores, which a real validator does not spend.

## The allocator

The benchmark's validators lacked the program's [setting of mimalloc](resident-memory.md), and so hid its page faults. Both now share one, with a purge after 60 s instead of 4.
Two validators at 25,000 payments a second, in seconds 65 to 127 of one run each:

| Purges | Page faults a second | Millicores that zero pages | Resident MiB |
|---|---|---|---|
| Of 2 MiB after 4 s, as in the benchmark before | 560 | 10 | 1,044 |
| Of 64 KiB after 4 s, as in the program before | 3,201 | 16 | 1,038 |
| **Of 64 KiB after 60 s** | 516 | 8 | 1,090 |

The total CPU time varied by more than that. A run of under a minute now sees no purge at all.

## On hosts

One run of `main` each, on the median of 64 validators. The second build also has other changes.

| | c3da6256 | With the direct writes |
|---|---|---|
| `batch-writer`, millicores | 253 | 138 |
| The mean sync, ms | 1.9 | 1.3 |
| Disk reads, MB/s | 0.3 | 0.5 |
| `bulk`, millicores | 290 | 338 |
| Sealing to a quorum, mean in ms | 85 | 89 |

The rise of `bulk` is mostly in `memmove`, from 26 to 56. In that run the unchanged AES-GCM was 40% slower too, and `memmove` in `control` and `api` 70%. So the hosts were probably slower, but no run has shown that; on one machine `bulk` did not rise.

## What is left

`bulk` copies a received batch in the kernel, into rustls, within rustls as its buffer grows, out of it, and into the batch. The unbuffered API of rustls would remove two of those copies, but needs another handshake loop.
The benchmark's shaper adds two more.

## Not a lever

- **The 120,000 TCP segments a second** are those of the tunnel between the virtual machines. A validator's own sockets send about 15,000 packets a second, of 5.6 kB on average.
- **Cuts of the ingress rate** lasted for seconds only on hosts with a steal of about 50% or more. Those retransmitted 100 to 300 segments a second, and on one 29% of the control messages missed Δ, so the delay was real. The lag of such hosts kept growing after the rate was restored.
