# How batches reach the disk

**Problem.** Every validator writes 77 MB/s (154 MB/s with headroom) in 3,200 batches a second, and acknowledges a batch
only once it is durable. The group commit is therefore part of every payment's latency, and the write-ahead log syncs on
the same disk at the same time.

## Write strategies

A C program wrote 16 batches of 24 KB every 5 ms and called `fdatasync`, 400 times per strategy. A second thread synced
3,000 bytes every 10 ms, as the write-ahead log does. One run each; ext4 without a journal on a virtual disk, AMD EPYC.

| Strategy | p50 | p99 | CPU of the writer |
|---|---|---|---|
| Append | 1.17 ms | 2.31 ms | 22% |
| `fallocate` first | 1.05 ms | 1.56 ms | 20% |
| Overwrite a zero-filled file | 0.84 ms | 1.51 ms | 19% |
| `O_DIRECT` and `fallocate`, one write per group | 0.55 ms | 1.47 ms | 13% |
| Append, with `sync_file_range` after every 4 batches | 1.17 ms | 2.08 ms | 26% |

| Write-ahead log | p50 | p99 |
|---|---|---|
| Append (3 runs) | 0.61-0.70 ms | 1.24-1.50 ms |
| Overwrite a zero-filled file (2 runs) | 0.41-0.42 ms | 1.04-1.33 ms |

**Wrong guesses.** Preallocation was expected to matter most; it saves 0.1 ms. Starting write-back early saves nothing.

**Decision,** [reversed for 0.7.0](bulk-data-path.md). Batches use plain appends. `O_DIRECT` saves 0.6 ms of a 200 ms budget and 0.09 core, but it needs a copy into
aligned buffers (not included above), padding per group, and a disk read for every batch that a lagging peer asks for.
Zero-filling doubles the bytes written. Preallocating also costs memory when 64 validators share one tmpfs. Only the C
program tried these; none was built into the store.

The write-ahead log is zero-filled in steps of 256 KiB. It is small, its syncs are on the voting path twice per block, and
on a journaling file system an append would wait for a journal commit shared with the batches. That last effect could not be
measured here.

## The ordered index

Lane heights are dense, so the index is an array, not a tree. One file per lane would take 64 syncs per checkpoint; the lanes'
pages are interleaved in one sparse file instead, which takes one. An LSM store was not tried: there is nothing to search.
With checkpoints running, the real store has p99 2.2 ms at 77 MB/s, the same as the bare C loop (`docs/storage.md`).

## Holes found while designing recovery

- **Resynchronizing on a checksum alone is forgeable.** A remittance can contain a well-formed record. If the record around it
  is damaged, a scan would accept a batch whose signatures nobody verified. Hence the secret marker per segment.
- **Zeros were a valid record.** The CRC-32C of an empty payload is 0, so a write torn just after the marker in a zero-filled
  file decoded as an empty record. The size field now includes the header.
- **An index entry can outlive its record.** After a truncated tail, another batch of the same size may take the same offset.
  Locations carry the payload's checksum, and positions before the checkpoint are never reused.
- **After SIGKILL, unsynced records look intact.** They would be acknowledged without ever being synced. Opening syncs the tail.
- **Concurrent syncs can hide an error.** Linux reports a write-back error once per open file, so syncs of one log are serialized.
- **A torn group and corruption look alike**, since a disk may persist later pages first. Both are skipped; only what follows
  the last intact record is truncated.

## Archiving

A table of archived segments would add a format, a reader path and a crash window. A symbolic link needs none of them, and
`rename` installs it atomically under a running node. The only cost is that cached descriptors must expire, or the space is
never freed.

## Repairing a lost segment

The first repair path fetched a batch when a read found it corrupt, at the next 100 ms maintenance step. A reader blocks on the
first bad batch, so a lost segment came back nearly one batch per step. Three validators, a deleted segment of 600 small batches,
and `vatrena statement` through the damaged node:

| Repair | Time of the statement |
|---|---|
| On each failed read (2 runs) | 29.8 s, 29.8 s |
| A thread scans ahead of the first failed read, 512 batches at a time (3 runs) | 0.29 s, 0.29 s, 0.29 s |

The same experiment showed that repairs in the last second before a shutdown were not checkpointed, because only a new block
triggered a checkpoint; `audit` then still failed. A repair now triggers one too. The search through old headers also moved off
the bulk thread.
