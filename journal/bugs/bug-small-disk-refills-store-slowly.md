# A node with a small disk refills a lost store slowly

**Found by** a model that wrote none of the code.

**Symptom.** With a budget of 32 MiB and continuing payments, a node had rewritten 20 of about 246 segments after 151 s.

**Cause.** It fetched batches far ahead of the repair, and eviction deleted them before they were used. The scan requested them again. Result records arrived before their batches, for which the node backed off from the peer.

**Fix.** The repair publishes a window of blocks that fits an eighth of the free space, and only that window is fetched ahead. Eviction keeps the records that the repair has yet to use, up to half of the usable space. The scan tracks no evicted record.

Each row is one run of three validators on a shared, loaded machine:

| Version | Segments of the lost store | Rewritten | Fetches per batch |
|---|---|---|---|
| Before | 246 | 20 in 151 s | Not counted |
| Keep the fetched records, and pause at a quarter of the space | 247 | 13 in 150 s | Not counted |
| The same, with faster polling, required headers, and without the scan | 208 | 75 in 101 s | 3.6 |
| A window of blocks | 212 | All, as 185 segments, in 33 s | 1.0 |

The pause failed because eviction measures the disk only four times a second, and a burst filled the share in less.

**Test.** `fetched_records_stay_on_the_disk_until_their_segment_is_repaired` in crates/node/tests/recovery/stores.rs. It does not measure the rate.

**Cost.** During a repair, other readers of lost blocks fetch one block at a time.
