# The (payer, sequence) index

A retry must get the first outcome's receipt forever, so every validator indexes every transaction: 13 billion entries a
day. The budget was 0.15 core and bounded memory.

| | fjall 3.1.14, default options | Sorted runs |
|---|---|---|
| CPU at 150,000 entries a second | 0.56, 0.58, 0.64 core | About 0.035 core |
| Longest insertion of one block | 964, 425, 552 ms | Not measured; it is a hash table insertion |
| Disk after 5.25 million entries | 239, 170, 170 MB, its journal included | 35 MB |
| Memory | 215 MB for the process | Two tables of 13 MiB |

fjall ran in a separate program for 35 s: every 25 ms one batch of 3,750 entries with 12-byte keys (Zipf accounts, rising
sequences) and 12-byte values, without syncs, on tmpfs. It was not tuned, and it never entered the repository. The
figure for the runs is from replaying the same number of transactions in a node: 0.55 s to sort and write, 0.25 s for one
merge, and about 0.4 s of insertions by the profile. The machine was oversubscribed in both cases, which inflates the
longest insertion. Each further tier adds one merge of each entry, 0.01 core; a day of full load has five.

## Why so much less is enough

A general store pays for things that this index does not need.

- **No write-ahead log.** The block log is one. A range of heights that no run covers is rebuilt from the batches and
  the outcome bytes, without executing anything. The same code handles a crash, a deleted directory and a corrupt page, so
  the index needs no cursor of its own.
- **No ordered memory table.** Nothing scans, so a hash table is sorted once, on another thread.
- **No updates or deletions**, so merges are plain concatenations in key order.
- **No Bloom filters for sequences** (payment ids have them; see `payment-ids.md`). The ledger's sequence ranges already say exactly whether a sequence was used. Filters would also
  grow without bound, as would a fence pointer per page; a run keeps at most 8,192 fences and bisects on disk between them.

Differences from the previous entry, as variable-length integers, make an entry 7 bytes instead of 24.

## Holes found

- A miss and the test for a gap were two steps. A run that was found corrupt and rebuilt between them would have made a
  consumed sequence look unused. The lookup now reports a gap from the same view of the runs.
- A lookup hashes its transaction's whole batch. With three validators in overload, batches were large and clients retried
  together, and lookups took 0.47 core. The provers of the last 32 batches are now cached; the effect was not measured.
