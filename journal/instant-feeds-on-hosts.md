# Feeds of instant payments on busy hosts

## The problem

`main-instant` collapsed on 64 hosts: the creditor's notice took 6.4 s at p50, and a third of the payments timed out. Small banks were as late as large ones. These are the validators' timelines, in samples of one second:

| Sample | New streams a second, of 69 readers | `witness`, running / waiting for a core | `api-read`, running | Disk reads, MB/s |
|---|---|---|---|---|
| 2 | 116 | 0.26 / 0.45 | 0.16 | 0 |
| 5 | 100 | 0.38 / 0.37 | 0.24 | 6 |
| 9 | 101 | 0.33 / 0.44 | 0.51 | 45 |
| 17 | 22 | 0.15 / 0.42 | 0.36 | 40 |

All but the first measure are medians. So the feeds were late before any read went to the disk, and the disk then kept them late.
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
