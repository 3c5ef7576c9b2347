# The background scan, and an archive that a restart does not need

## The problem

Damage was found only by a read, so old data could decay on every validator unnoticed. Two faults of `archive` were
reproduced with three validator processes and 400 large payments:

1. After `archive --keep 0`, a restart without the archive exited: "the execution-read thread failed ... mount the archive".
2. After `data/` was deleted and the node had caught up, `archive` refused its old directory: "exists and is not a copy of it".

## The archive

The first guess was to keep the segments above the newest snapshot. Reading the start-up code showed four more readers: the
fallback to the previous snapshot, the unordered batches of the checkpoint, the scan after the checkpoint, and the sequence
index. The last is the least obvious: its table is lost at every restart and rebuilt from batches *below* the snapshot.
Segments are in arrival order, so what these need is a set, not a suffix, and `archive` computes it from the index.

That alone is not enough, since a damaged snapshot or index run moves the bound down later, and 0.1.0 has already archived
above it. So the node also treats an unavailable archive as missing data, and fetches what it needs from peers. Treating it
as plain corruption was rejected: one client reading the log, or one pass of the scan, would copy the whole archive back and
fill the disk. Only execution's reads cause such a fetch. A missing file beside other segments is damage, not a missing mount.

For the second fault, a subdirectory per disk was rejected: its identifier survives the restore of a backup, whose open segment
then diverges under the same name. A checksum of the content in the name has no such state.

## The scan

| Option | Why or why not |
|---|---|
| Read each segment from end to end | Sequential, but it checks no index, misses a deleted file, cannot name the batches of a damaged region, and reports repaired damage for ever |
| Walk the heights with ordinary reads | Verifies the page cache instead of the disk, and displaces it |
| Walk the heights with `O_DIRECT` windows (chosen) | Checks what a reader would need. Batches arrive nearly in order, so the windows are read about once |

When a direct read fails, the scan evicts the file and repeats the read through the ordinary path, which starts the existing
repairs. Two exceptions were needed. A header that is still in memory made `put_block` ignore the peer's copy, so the scan writes it
from memory. A direct read holds the inode's lock, which an append needs, so the open segment is read through the cache.
Niceness is 10, not 19, because the scan can be preempted while it holds an index lock; intact records take no such lock.
Snapshots gained a checksum, since verifying one by its state root needs a second copy of the accounts in memory.

One run, on a lone validator (test profile, 32 cores at a load average near 200), over 165 MB of cold segments: the pass read
168 MB, ended 11.5 s after the process started, and took 0.42 s of CPU. Afterwards 4 MB of the segments were in the page cache.
In the same run `archive` was killed three times while it copied; the next run finished, and the audit passed.

Not measured: the effect on commit latency at 150,000 payments a second. At that rate the log grows almost five times as fast as
the default scan reads. A damaged run of the sequence index is deleted before its replacement exists, as it is when a lookup finds it.

## `accounts.csv`

It was read whole, up to 1 GiB. Ten million rows with 29-character account names have 1.24 GB, so that limit refused a valid
file. It is now read twice in constant memory: once for the limits and the digest, and once to parse it. A node loaded that
file in 22 s on the same loaded machine; its peak memory, which is now the accounts and their trees, was 4.8 GiB.
