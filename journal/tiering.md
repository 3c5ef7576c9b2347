# Moving the log to an object store

## The problem

At 150,000 payments a second a validator filled 4 TB in 14 hours. `archive` needed a timer, moved files in arrival order, and left the location indexes and the manifest growing.
Its copies could not be read without the node's own indexes, so they were no backup.

## Decisions

The options were compared by argument and arithmetic. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What is uploaded? | The segments as they are: a restore would need 4 GB of location index per day of log | Segments in block order, with their own index |
| How large is an object? | 1 GiB in a multipart upload, which needs temporary space or leaves parts behind after a crash | 64 MiB, built in memory. Three uploads overlap, since one upload followed by its read-back would not keep up with 77 MB/s on the spare 135 MB/s of a 2 Gbit/s link |
| Where is the list of objects? | In the manifest: 100,000 entries of 600 bytes a day | In a tree with a fanout of 32. Its nodes are stored twice, since each hides many segments |
| When is a local file evicted? | When the disk is half full. The lanes' disk shares would then stop a busy lane first | When the log exceeds an eighth of the usable space |
| A file has one batch that is never ordered | Keeping the file lets one lane pin every file. Copying the batch forward changes a location that the lanes hold in memory | The file becomes a sparse one with that batch at its offset |
| How is an object repaired? | A new protocol between peers | Sealing those blocks again through the ordinary reads, which already fetch from peers |
| A node has no store | Sealing into a local directory, which doubles the writes | It keeps its segments, and so still needs the repairs of their indexes |

## The archive command is deleted

`vatrena archive` and the store were two ways to move the log, each with its own identity file, manifest backup and race with the running node. The command, its planner and its identity are gone.

| Question | Rejected | Chosen |
|---|---|---|
| What happens to an existing archive? | Refusing to start until it is migrated: an upgrade would then wait for an upload of terabytes | The node reads it as before, and forgets it once a store has its blocks |
| A lost manifest had regained the archived segments from the command's backup | Keeping the links, which every walk over `data/` would follow into a hung mount | The import writes `archived.manifest`, and the last eviction deletes it. Its absence also tells the operator that the archive can go |
| Is a missing archived file lost, or not mounted? | Always "not mounted": a node without a store would never repair a lost file | The evidence that 0.5.0 left: its marker, or another copy. Nothing writes such evidence any more |

So the reader of archives, about 360 lines, stays for as long as data of 0.5.0 must open. The node simulator no longer has archives. Tests write them as 0.5.0 did, and the fixtures of all five
releases are migrated to a store with a kill at seven steps. A synthetic archive is migrated with a crash at every write.

## Bounding the indexes

| Index | Growth at 150,000 payments a second | Decision |
|---|---|---|
| Locations | 4 GB a day | An eviction punches holes into it |
| Feeds | 106 GB a day | The oldest runs move to the store, once the local ones exceed an eighth of the budget |
| Ids | 600 GB a day | Local, since execution reads it. The id window bounds it |
| Sequences | 91 GB a day, if no payment has an id | **Still unbounded** |

An evicted run leaves an empty file whose name has its heights, size and checksum. So a backup, a restore and a recovery treat it like any run, a start reads nothing from the store, and there is no
new state in the manifest. Its pages verify themselves, and a damaged object becomes a gap that is rebuilt from the log. The cost is a binary search over the network: 15 requests in a run of 1 GB.
Merging each day into one run would save most of those requests for long statements, but needs a day of runs and their merged copy on the disk.

Sequences were not tiered. They share their runs with the ids, and a missing run makes execution wait for certified results, so an outage of a shared provider could stop settlement.
They need runs of their own first. A network whose payments all have ids stores no sequences.

## What failed

The node simulator first gave a node 16 MiB above a `min_free_disk_mib` of 1,024. Two of 12 seeds then never finished a backfill, which waits for twice that minimum.
The simulated nodes with a store now have a budget of 32 MiB and a minimum of 6.

The simulator then found a bug. A node lost a local segment that was already sealed. Its reads fell back on the store, so nothing was repaired, and it counted as faulty for ever.
A sealed record no longer counts as lost.

**A volume that filled during an outage** stopped the node at each start, before `tiering` had uploaded anything. The start now seals and evicts first, while nothing else writes.
That alone passed its test, but failed an independent reproduction: an eviction writes too, and the manifest's reserve of 64 KiB covers only commits. So a larger reserve is released for it,
and allocated again even if the store is still down. Pausing the batch writer instead of exiting would avoid the restart, but every other writer would need the same pause.

**Restored batches were indexed only in memory.** A test of that failed once under load: the node served the batches, and `audit` then did not find them. Only a new block or a repair caused a checkpoint,
so the entries were lost if the node stopped before the next block. The writer now checkpoints whenever the index has unwritten entries.

**`recovery inspect` advised to discard an intact disk.** It compared the store with the batch checkpoint, which after a kill is up to a second old. It now compares with the blocks that the report has.
The first fix looked only at the store's last block, and an empty block is complete even without any batch.

**A store was continued with another chain.** When all disks returned to an old copy, the validators forked, and then appended the new chain to the old one in their stores. The worker had assumed that a block
at a sealed height is the sealed block. The manifest now has the height up to which that is known, and the worker compares hashes before it appends, evicts or backs up above it.
A start also asks the store, for at most 2 s, whether it is more than one checkpoint ahead. No crash causes that, so the validator then counts its disk as lost, which prevents this fork if the stores answer.

## Measurements

In one run of `validators_write_ten_times_their_budget_with_kills_and_outages`, three validators with budgets of 32 MiB each stored 352 MB of payments in directories, with 11 kills and
11 outages. The largest data directory, sampled after every 3.2 MB, had 17 MiB, and all three passed `audit`. That took 128 s in the test profile on a shared 32-core machine.

Unless stated, the following runs had release builds, three validators and directory stores on tmpfs, on a 32-core Intel Xeon that other jobs kept 95 to 99% busy. They precede the comparison of the store's chain.

### Ten times the budget

`vatrena-bench` offered 7,500 payments a second for 540 s, with `disk_budget_mib = 192`, `segment_mib = 4` and a store for each validator. It killed a validator 12 times, and a script took a store away 12 times, for 10 s.
The log had 2.11 GB, or 10.5 budgets. All 4,048,086 payments settled without a violation, all three validators passed `audit`, and the largest data directory had 130 MiB.
Afterwards, two accounts had equal feeds on a node with evicted runs, on a restored node, and on one that had rebuilt its feed index from the store.

### An hour

`workloads/local-store.toml --set disk_budget_mib=1200`: 10,000 payments a second with one id each, on 3 cores, which is far below what the machine carries alone. To accelerate the id window, the build was patched so that a day lasts 120 s, and so that the generator dates each payment.
All 35,965,890 payments settled without a violation. The log had 18.8 GB, or 15 budgets of 1,200 MiB. The table has the median and the range of the minutes, each for the largest validator.

| Minutes | Data directory, MiB | Resident memory, MiB | Commit p99, ms |
|---|---|---|---|
| 0 to 9 | 330 (231 to 376) | 426 (379 to 444) | 48 (46 to 53) |
| 10 to 19 | 388 (350 to 411) | 452 (422 to 481) | 49 (45 to 58) |
| 20 to 29 | 432 (383 to 460) | 450 (435 to 467) | 46 (45 to 52) |
| 30 to 39 | 452 (412 to 503) | 452 (442 to 465) | 45 (44 to 48) |
| 40 to 49 | 460 (439 to 479) | 470 (444 to 482) | 49 (47 to 88) |
| 50 to 59 | 451 (423 to 506) | 495 (477 to 528) | 49 (46 to 163) |

**In the second half, the medians are flat within the target of 10%, but single minutes are not, and memory was still rising.** The disk grew until the feed index reached its share, and then varied by 11% around its median. The id index had 77 MiB after 18 minutes and 83 MiB at the end.
Resident memory rose by 9.5% between those medians, and the cause was not sought. The p99 exceeded 58 ms only in minutes 49 and 50, for an unknown reason; the machine's other jobs were not recorded.

### Execution on a large id index

`MERGE=true FILTER_MIB=N scripts/old-ledger.sh DIRECTORY 1000000000` at 3adf4e67, on an idle 32-core AMD EPYC virtual machine with ext4. A billion ids are the most for which its disk also had room for the merge. The index was evicted from the page cache before each run, and
was being merged for the last three quarters of the 5.6 million payments, which had two ids each. The configurations alternated.

| Stored ids | Filter memory | Thousand payments a second | CPU of the `index-*` threads per payment, µs |
|---|---|---|---|
| 0 | | 454, 489, 426, 433, 401, 449 | 0.6 to 0.7 |
| 1 billion | All filters, 2.5 bytes per id | 442, 393, 350 | 3.3 to 3.6 |
| 1 billion | 476 MiB, 0.5 bytes per id | **88, 106, 113** | 33 to 41 |

**The target of 300,000 is met during a merge, and missed beyond the filters' memory.** At the simulated 0.3 reads per id, those rates are 50,000 to 70,000 random reads a second, where the target needs 180,000. Whether the disk or the
32 reading threads are the limit was not isolated. The page cache could hold the whole index, so a host with little memory may be slower.

### A restore

With 10 million accounts and an idle network, `restore` downloaded 935 MiB. From the start of that command, the validator voted after 2.9, 2.9 and 2.3 s, and had certified the newest block after 6.9, 4.9 and 3.3 s.
By arithmetic, a link of 2 Gbit/s would add 5 s. The index had only 540,000 ids, and a restore downloads all of them first.

Nothing ran at the full rate, on a shaped link, over TLS, or against Amazon's S3.
