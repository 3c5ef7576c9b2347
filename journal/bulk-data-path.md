# The cost of a batch from socket to disk

## Problem

At 78 MB/s, a validator receives 2,750 batches a second. On 64 hosts (c3da6256), `bulk` took 290 millicores and `batch-writer` 250, for 200 to 420 syncs a second.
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
