# Feeds of instant payments on busy hosts

## The problem

`main-instant` collapsed [on 64 hosts](speed-of-0.7.0.md): the creditor's notice took 6.4 s at p50, and a third of the payments timed out. Small banks were as late as large ones. These are the validators' timelines, in samples of one second:

| Sample | New streams a second, of 69 readers | `witness`, running / waiting for a core | `api-read`, running | Disk reads, MB/s |
|---|---|---|---|---|
| 2 | 116 | 0.26 / 0.45 | 0.16 | 0 |
| 5 | 100 | 0.38 / 0.37 | 0.24 | 6 |
| 9 | 101 | 0.33 / 0.44 | 0.51 | 45 |
| 17 | 22 | 0.15 / 0.42 | 0.36 | 40 |

The figures of threads and disks are those of the median validator. So the feeds were late before any read went to the disk, and the disk then kept them late.
The lookups of 1.8 s were a wrong lead: the lookup of a reserved payment waits for its final state.

## The changes

| Cause | Change |
|---|---|
| A hedge that won reset the tolerance, and busy witnesses serve a new node first. Each hedge costs every validator about ten signatures | The tolerance stays raised, so a reader hedges about once in 3 s |
| Reads had a burst of 5 ms at their own rate. A thread that waits longer for a core loses tokens, and an unused limit does not grow. The dispatcher was busy on nodes that sent half of the initial limit | Their burst is at least 2 ms at the total rate. The peers' is 5 ms |
| A witness scanned the whole block for each member, after waiting for the executor's lock on the ledger | One pass per block serves all members, without that lock |
| A resolution's receipt contains its `Reserve`. After 256 MiB, that cost the read of a batch, and after 48 MiB of results also the hashing of a block's resolutions | Batches with a `Reserve` stay for 10 s, in up to 1 GiB, and results in up to 192 MiB. Older results are decoded once, and a block lists its reservations once |
| A page read one batch at a time | It reads four slices concurrently |
| A stream's page had the bytes of 1 s at the node's whole limit, so three readers exceeded their timeout of 2 s | It has those of 250 ms |

Rejected on paper: a lowest limit on reads of a quarter of the link's other traffic, as catch-up has. Any client could then overload an overstated link that the ledger fills to 80%.

## Figures

**Nothing here was timed on hosts, and the changes were timed only together.** The runs alternate on a heavily oversubscribed machine: `local-instant` for 15 s with four validators, `pace_api`, 2,000 Mbit/s and `batch_cache_mib = 32`.
The settlements' p50 shows how busy the machine was. Latencies are in ms, without the first 5 s.

| At 18,000 a second | Before | After |
|---|---|---|
| Settlement, p50 | 195; 314; 645 | 116; 211; 257 |
| Final status, p50 | 3,119; 11,624; 11,739 | 313; 572; 825 |
| Final status, p99 | 5,272; 14,574; 15,950 | 549; 1,658; 2,329 |
| Timed out, of which about 130 by design | 127; 114,193; 119,174 | 127; 139; 115 |
| `api-read`, millicores | 219; 174; 149 | 55; 73; 80 |
| `witness`, millicores | 21; 15; 13 | 21; 20; 19 |
| Memory, MiB | 745; 792; 795 | 879; 1,015; 985 |

At 15,000 a second, the old version collapsed in one of two pairs, and was 18 ms faster at p50 in the other. At 4,000 both were alike.
In virtual time, a reader whose hedges all win opens at most 25 streams a minute instead of 300, and a thread that runs every 20 ms uses its whole limit instead of 33%.

With `scripts/shared-queue-readers.sh` and a link that is overstated fourfold, 0.00% of the control messages exceeded Δ. The largest delay was 72, 76 and 87 ms, against 71 and 78 before.

## What stands in the way

- **Reads from the disk.** With `batch_cache_mib = 1` at 12,000 a second, the final status took 1,968, 1,007 and 313 ms at p50, against 436, 344 and 3,078 before, and followed the machine's load. So the concurrent slices showed no gain here, where
  the CPU is the limit. They stay for disks whose latency is. A feed of 29,000 entries a second pays for them and for the pass over each block with 20 millicores instead of 14. A resolution from the disk still costs the hashing of its whole batch.
- **The witnesses.** Four feeds show no gain from the shared pass, and 64 were not measured. Each validator still signs once per feed and block.
- **The settlement.** A final status needs two settlements and two pages. With settlements of 373 ms on hosts, its p50 cannot be much below 800 ms.
