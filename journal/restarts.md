# What a restart costs

## Problem

On 64 hosts at 150,000 payments a second, with 10 million accounts and two ids per payment, 8 validators were killed every 10 s. Each replayed 400 to 700 blocks from its last snapshot,
at 1.0 to 2.3 times the live rate, and settlement stopped. To keep a quorum current in that run, a killed validator must be current again within about 30 s.

A snapshot of those accounts has 1 GB, and is due after 30 million transactions, or 200 s. So no faster replay suffices: the log of 200 s has 16 GB.

## Method

`vatrena-bench` wrote a log on one validator: 10 million Zipf accounts, payments of 512 bytes with two ids, and 785 blocks above the snapshot, which were about 2.2 GB or 4 million payments.
The node was then started on 8 vCPUs of a Xeon with AVX-512 IFMA, with its files evicted from the page cache, and timed until it had executed the last block. The versions alternated.
Other jobs kept the machine at a load average of 150 in the first round, and 240 to 290 in the others. So the times vary widely, whereas the CPU time and the bytes are comparable.

| | Seconds | CPU seconds | GB read |
|---|---|---|---|
| Before | 23.2; 41.6; 46.9 | 52; 41; 43 | 3.4; 3.5; 3.6 |
| Only the own signature checks are skipped | 7.3; 24.3; 26.6 | 27; 24; 23 | 3.2; 3.4; 3.3 |
| Only increments | 2.7; 8.6; 5.7 | 8.4; 7.6; 7.0 | 1.1; 1.3; 1.2 |
| Both | 3.2; 7.7; 4.2 | 8.9; 6.5; 6.3 | 1.2; 1.2; 1.2 |

Before, the CPU time of the first round was 22.5 s for signatures, 12.6 for loading the snapshot and hashing the state in parallel, 7.4 for reading and decoding batches, and 4.3 for the executor.
Now about five sixths of it load the snapshot, whose accounts are all hashed to verify the root. The limit is reading its 1 GB.

## The node's own checks of signatures

[A stored result proves nothing](execution-pipeline.md#a-replay-verifies-every-signature) about them, since it may be a peer's. The file `verified-blocks` has the range of blocks that this node has executed and
certified, those among them with a forgery, and the last block's hash, which covers every signature before it. A replay verifies the blocks with a forgery again, which also restores the ban of their lane.

Finding the forgeries by their stored outcome `wrong_key` was the first plan. The list needs no result record, so it also works after `results/` is lost, and no record of a peer takes part in the decision.

## Increments

| Option | Verdict |
|---|---|
| Snapshots every 20 s | 50 MB/s more to write, and a snapshot is already 20 s old when it is complete |
| All accounts changed since the snapshot, in one file | By calculation, 60% of the accounts change within 30 million Zipf payments |
| Every checkpoint's changes, appended to a log | The simplest, but a busy account with many ranges of sequences, or a page of reservations, is written ten times a second |
| A file per 500,000 transactions, with whole accounts | 38 MB each, by calculation |
| **The same, with only the balance if nothing else has changed** | Chosen. 4.3 MB each, or 2% of the log |

None of the rejected options was built.

The chain of increments does not depend on a snapshot. Each has the final values of its range of heights, so it applies to the state at any height in that range, and to the opening accounts.
Increments therefore go on while a snapshot is written, and the snapshot deletes those that it covers. Only the final state is hashed. If it lacks the certified root, the node loads the snapshot alone.

**Cost.** The state hasher keeps each checkpoint's changed accounts until the checkpoint is complete, so the bound of the execution backlog rose from 640 to 896 MiB for the same number of blocks.
Its work for the increments was not measured apart: it took 0.10 cores in all at 63,000 payments a second, and the writer 0.006. Release 0.6.0 ignores both kinds of file.

**A soak** ran the node simulator and the process tests of lost files, state transfer, the scan, tiering, epochs and recovery with an increment every 3 transactions. It found no fault in the increments, but
[one in the handling of absent records](bugs/bug-damaged-result-discards-snapshots.md).

## The id filters

The long replay had hidden another cost, since it takes the used ids from the certified outcomes while the filters load. Now the first search follows the start within a second, and without filters each id costs a read in every run.
Those reads also delayed the loading. A search thread therefore first loads the layers that bring the reads per id within 0.05 of their final number.

With 17 million ids in 8 runs, evicted from the page cache, the first 256,000 ids took 2.9, 2.8 and 3.2 s before, and 0.16, 0.16 and 0.22 s after, the loading included.

## What remains

- Catching up with the blocks of the downtime verifies their signatures, which is the limit on a slow host.
- Until its first snapshot, a node parses `accounts.csv` at each start. That took 12.8 s in one run of the third round, against 3.8 to 12.1 s for the snapshot.
- The postings and ids that were only in memory, up to 3.5 s of the log at the full rate, are rebuilt from the log. Execution uses certified outcomes meanwhile, and the feeds of those blocks are unavailable.
