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

## What failed

The node simulator first gave a node 16 MiB above a `min_free_disk_mib` of 1,024. Two of 12 seeds then never finished a backfill, which waits for twice that minimum.
The simulated nodes with a store now have a budget of 32 MiB and a minimum of 6.

The simulator then found a bug. A node lost a local segment that was already sealed. Its reads fell back on the store, so nothing was repaired, and it counted as faulty for ever.
A sealed record no longer counts as lost.

**A volume that filled during an outage** stopped the node at each start, before `tiering` had uploaded anything. The start now seals and evicts first, while nothing else writes.
That alone passed its test, but failed an independent reproduction: an eviction writes too, and the manifest's reserve of 64 KiB covers only commits. So a larger reserve is released for it,
and allocated again even if the store is still down. Pausing the batch writer instead of exiting would avoid the restart, but every other writer would need the same pause.

## Measurements

In one run of `validators_write_ten_times_their_budget_with_kills_and_outages`, three validators with budgets of 32 MiB each stored 352 MB of payments in directories, with 11 kills and
11 outages. The largest data directory, sampled after every 3.2 MB, had 17 MiB, and all three passed `audit`. That took 128 s in the test profile on a shared 32-core machine.

Nothing ran at the full rate, on a shaped link, over TLS, or against Amazon's S3. The memory of a long run, and the time to restore ten million accounts, are unknown.
