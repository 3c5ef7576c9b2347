# Payment ids on an old ledger

## The problem

Every new id was looked up in every run of the index, and a run above 8 million ids read its filter block with `pread`. A stress review
measured 85,000 payments a second with two ids after two hours' worth of ids, 5,000 once half of the filters were evicted, a replay at
57,000 instead of 732,000, and 137 s of stopped execution for one flipped bit at 50 million payments. Those figures are the review's;
the old build was not run again for this entry.

## Roofline

The main workload makes 300,000 ids a second: 26 billion a day. The target of 300,000 payments a second is 1,667 ns per id for everything.

- Ids have no structure, so with b bits of memory per stored id, at best 2^-b of the new ids need a disk read, and a Bloom filter gets 0.62^b.
  6 GiB are 26 bits per id for two billion ids, 2 bits for one day, and 0.3 bits for a week. **No design keeps days of the full rate off the disk in 16 GiB.**
  The floor there is 0.25 to 0.8 reads per id, so the aim was one cache miss in memory and about one read beyond it.
- An entry needs 127 - log2(N) bits of key and 6 bytes of position: 18 bytes, or 470 GB a day. Only forgetting bounds that.
- One level on disk would give one read, but a 1 GB buffer in front of a day's ids rewrites each entry 430 times: 2.3 GB/s.

## Designs

| Design | Verdict |
|---|---|
| Tiered runs as before, all filters resident | Simulated below. Good in memory, but 2 to 7 reads per id beyond it |
| **Leveled large runs, and layered filters under a budget** | Built |
| Runs of bounded size, and one table from fingerprint to run | By argument only. It writes each entry 3 times and bounds a rebuild, but the table needs its own persistence, resizing and deletion, and beyond memory it is a second LSM tree |
| Partition the ids by business date | One day is still 26 billion, and a UETR resent under another date would be paid twice at once |
| Key prefixes of 96 bits | Saves a fifth of the disk. Sequential references give 2^30 targets, so a collision would cost 2^66 |

A simulation of the merge rule and of the budget of 6 GiB, as reads per new id / writes per entry. It assumes a pass rate of 1/6 per layer and one read per candidate.

| A large run absorbs the later ones at | 2 billion | 6.4 billion | 26 billion | 182 billion |
|---|---|---|---|---|
| Never (tiers of 8) | 0.002 / 4.7 | 0.19 / 4.8 | 1.9 / 5.4 | 6.7 / 6.5 |
| 1/2 of its size | 0.001 / 7.9 | 0.065 / 9.4 | 0.85 / 12 | 1.8 / 13 |
| **1/4** | 0.001 / 9.9 | 0.048 / 12 | 0.76 / 15 | 1.5 / 17 |
| 1/8 | 0.001 / 15 | 0.042 / 18 | 0.70 / 22 | 1.2 / 27 |

So the price is writes: 10 to 17 times 22 bytes, which is 65 to 110 MB/s at the main workload, as much as the log itself. No benchmark has yet run
beside a merge of billions of entries. Runs of sequences alone stay tiered.

The filter is five independent Bloom filters of 4 bits per id, with three bits in one word. One filter of 20 bits cannot be shrunk gracefully:
keeping a fifth of its blocks leaves 0.8 reads per id, whereas one layer leaves 0.16. The page of a key is the same in all layers, so that they are written in one pass,
but its word is not: layers that shared their crowded words would have about twice the false positives.

## Each change

`id_index` on two billion ids, in ns per id of wall time, on 32 cores at a load average of 100 to 200. One run each, so only large differences count.

| Change | Before | After |
|---|---|---|
| Layers, leveling and interpolation between fences, all on the executor | 3,194 at 80 million ids, in `payment-ids.md` | 760 to 980 |
| Compute 64 addresses, then load them in a loop of their own; search and executor together | 760 to 980 | 300 to 820, typically 450 |
| Search the runs on a thread ahead of the executor; the executor's part | About 450 | 110 to 170 |
| Take the unused ids of a replay from its stored results; µs of the executor and the search thread per payment, in a node | 1.4 to 1.8, on an index without those ids | 0.9 to 1.1 |

The first version of the probe loop looked as if its cache misses overlapped. It had about 35 instructions between two loads, and took over half of the lookup's time.

Interpolation takes 1.03 reads per lookup in a run of 400 million ids. The read pool is wasteful: its 32 threads spin between chunks, and at 0.026 reads per id
the process used 5.8 µs of CPU per id. `io_uring` would be the remedy, where containers allow it. [earlier-figures.md](earlier-figures.md) has the figures of a whole node. Its slowest run, 318,000
payments a second, was the first of five, with the same CPU per payment as the others; the cause was not found.

On four validators at 30,000 payments a second, two ids raised the executor from 0.035 to 0.048 cores and left `ingress` at 0.13. Admission makes one batched search,
and skips a run with fewer than three layers in memory: a repetition that it misses is stored and answered after execution.

## Damage

A large run holds keys of the whole history, so rebuilding even one page means reading the whole log. One parity page per 32 costs 3% and repairs any single page with 33 reads.
Two damaged pages in one group still cost the rebuild. That now goes from the oldest block up: from the newest down, each rebuilt part would have been merged with everything after it.

Concurrent merges first left a small run stranded before a larger one, for ever. A merge of a tier now takes such runs along.

## Forgetting

An id cannot be forgotten safely unless its repetition can be refused, and a rerun signs a new expiry. So the payment signs a business date.

- **It is an option of the genesis file.** As a default it would have refused every file dated more than the period ago, and every `pay --reference` without a date. Letting undated
  ids through as permanent ones would pay a rerun that merely omits its date. The cost: a running network cannot adopt it. Each entry has its own last day, and converted entries never
  expire, so the index is ready for that; a vote of the members and a proof for clients are missing.
- **Verdicts use the entry's last day, never its presence.** Merges drop entries only up to the day of the previous snapshot, and a run records that day, so a replay from further back discards it.
- **Receipts stopped being final.** A liar can show the old receipt of a forgotten id while a new payment with that id settles. The clients now check that the receipt covers the payment's date.
- A model's review found that a repetition under a later date is answered with the first receipt, and pays once the id is forgotten. Remembering twice as long only moves that day, unless the verdict also stops depending on the day: see [the next review](old-ledger-review.md).

Headers and results were the rest of the disk that could not be archived, an estimated 40 GB a day. With their archive unmounted, a node that had lost its snapshots first stopped at height 5,
because the repair of a batch bisects the headers. Required headers and results are now fetched as batches are. The location indexes, about 4 GB a day, still grow.

## Measured again for 0.4.0

`scripts/old-ledger.sh`, three runs per row, alternating with an empty index. The machine had 32 cores and was never idle. The disk had no room for two billion ids (38 GB).

| Code | Old ids | Load average | Thousand payments a second (empty index) | Restart, s (empty index) | CPU per payment in ns: executor, `id-search`, `index-*` (empty index) |
|---|---|---|---|---|---|
| `b2f84a9` | 2 billion, tmpfs | 77 to 127 | 363, 308, 213 (318, 352, 335) | 13.3, 17.8, 10.4 (9.8, 9.1, 6.9) | Not recorded |
| `985f2f0` | 200 million, disk | 125 to 400 | 164, 161, 239 (130, 244, 212) | 26.0, 16.1, 19.7 (13.2, 9.6, 17.0) | 1,320-1,470, 320-360, 670-690 (1,380-1,450, 210-220, 490-520) |
| `5c4cefe` | 2 billion, tmpfs | 150 to 200 | 245, 267, 288 (277, 323, 304) | 11.5, 13.1, 17.9 (15.3, 8.9, 10.4) | 1,410-1,610, 370-400, 1,260-1,540 (1,420-1,490, 190-210, 480-510) |

The executor, the slowest serial stage, costs the same with and without old ids, and allows over 600,000 payments a second on a core of its own. The wall times prove neither target: the
empty index misses them too at this load. The restart was slower with old ids in 8 of 9 pairs. The likely cause is the loading of the filters, which is most of the `index-*` time and competes for the cores; that was not isolated.
On a disk, those 5 GB must be read before lookups are cheap again, which tmpfs hides.

## A run of 30 minutes

No host can store 139 GB of log, and the checker read the log only after the run, with a hash map of every payment: an estimated 9 GB. It now reads during the run, so that segments can be archived and discarded,
and keeps the checksums of the last 4 million payments of each load process. A rehearsal of 10 minutes, with 2 validators at 15,000 payments a second and 4.7 GB of log, had no violation. From minute 3 on, a data directory
stayed at 1.1 to 1.2 GiB, the checker at 65 to 86 MiB, a validator at 374 to 554 MiB, and the load process at 0.9 to 1.5 GiB, without a trend. Its latencies followed the machine's other jobs.
