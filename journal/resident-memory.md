# Why resident memory grew while the live heap was flat

## Problem

In the hour's run of 0.6.0, resident memory rose by 9.5% in the second half. [A heap profile](suspected-defects.md#the-heap-profile) had found the live heap flat, at about 100 MiB.

## Measurement

Four validators ran the same build for 25 minutes at 8,000 payments a second, with 20,000 accounts, no ids and an even share of the clients. Each had other settings of mimalloc. The machine had a load average of 70 to 290.
The figures are medians of the anonymous resident memory in MiB. The CPU times are those of the first 13 minutes.

| Setting | Minutes 2-4 | 8-10 | 14-16 | 22-24 | User and system seconds |
|---|---|---|---|---|---|
| The default: huge pages, which are returned only whole | 437 | 463 | 479 | 494 | 260 + 96 |
| **Huge pages, returned in units of 64 KiB** | 416 | 422 | 428 | 419 | 263 + 97 |
| No huge pages | 279 | 293 | 308 | 309 | 292 + 107 |
| No huge pages, and no delay of 4 s before a return | 138 | 140 | 149 | 151 | 268 + 135 |

A second run had 4,000 payments a second, and two bursts of 40,000 for 15 s. Two validators had each of the first two settings.

| Setting | Before | After the first burst | After the second |
|---|---|---|---|
| The default | 325; 310 | 633; 664 | 669; 673 |
| Units of 64 KiB | 298; 302 | 482; 490 | 482; 488 |

## Cause

Two thirds of the resident memory were free. mimalloc returned a free range only if it was a whole aligned huge page of 2 MiB, so one live allocation kept its page resident. Resident memory then follows the
largest burst so far, and each later one can touch a few more pages. The chance of a new largest burst falls with time but never ends, which looks like growth without a plateau.

## Decision

The program sets `arena_purge_min_size` to 64 KiB. That splits the huge pages of short-lived buffers: 74 MiB were left, against 420. The accounts and the state tree are never freed, so they should keep theirs, which were
[the reason for huge pages](execution-pipeline.md#changes). The cost at the full rate was not measured. [A later measurement](bulk-data-path.md#the-allocator) lengthened the delay to 60 s.

Returning memory at once saves another 270 MiB, but took 17 million page faults in 13 minutes instead of 0.6 million, and 40% more system time.

## What is not explained

The rows without huge pages also rose by 10% until minute 15, and were flat in the last ten minutes. Builds without huge pages had [grown likewise](suspected-defects.md#the-heap-profile) in runs of 18 minutes.
The first burst still left 180 MiB behind. Each setting had one or two validators, and no run lasted an hour.
