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

Nothing ran at the full rate, on a shaped link, over TLS, or against Amazon's S3. The memory of a long run, and the time to restore ten million accounts, are unknown.
