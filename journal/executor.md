# Executing 150,000 payments a second in half a core

Every validator executes every payment, and a validator that catches up must do so several times faster. The budget was
0.5 core at 150,000/s and 700,000/s in catch-up, over 1,000,000 Zipf accounts.

## Method

One log of 5.4 million transactions was recorded from three validators under overload, so its sequences are badly out of
order. Each build then ran `vatrena node` alone on that directory, without `snapshots/` and `sequence-index/`, until it had
executed everything. The figures are CPU seconds per thread from `/proc/PID/task/*/schedstat`, with old and new builds
alternating. The 32-core machine had a load average of 25 to 350 throughout: four runs of one binary gave 9.8 to 12.4 s for
the executor. Differences under 10% are therefore weak evidence.

## The first guess was wrong

The estimate was 0.45 µs per transaction: two table lookups and two hashes. The first build took 2.2 µs. Half of the
executor's samples were in `find_account` and `contains_sequence`, waiting for memory: the table's control byte, its
bucket and the account are three dependent misses, twice per payment.

| Change | Executor | State hasher | Kept |
|---|---|---|---|
| Load the accounts of 32 transactions in short loops before executing them, so the misses overlap | 12.0, 12.2 → 8.1, 9.0 | | Yes |
| Transparent huge pages (mimalloc without `no_thp`) | 8.1, 9.0 → 8.0, 7.8 | 6.9, 8.0 → 7.1, 7.3 | No: within noise, 90 MiB more |
| Also prefetch the first page of sequence ranges | 6.5, 6.8 → 5.8, 6.9 | | Yes; weak evidence |
| The same prefetching for tree siblings | | 5.5, 6.5 → 4.9, 6.0 | No: within noise |
| Call the SHA-256 compression function directly for inputs up to 119 bytes | 7.1, 6.6, 7.6 → 6.4, 7.4, 7.6 | 6.9, 6.4, 7.4 → 5.7, 6.5, 6.4 | Yes |
| Hash 16 nodes at once with AVX-512 | 7.7, 8.0, 7.2 → 6.4, 7.8, 8.3 | 6.5, 7.1, 6.5 → 4.6, 5.2 | Yes |
| Do not share a single page of sequence ranges | 6.9, 7.1, 8.5 → 7.4, 6.4, 8.2 | 4.3, 5.1, 5.2 → 3.8, 4.2, 4.7 | Yes |

On 64 separate hosts the executor went from 0.36 to 0.21 core across the earlier changes; those runs predate the last one.

In a loop, with everything in the cache (best of 2,000 passes):

| Input | Streaming hasher | Direct compression | 16 at once |
|---|---|---|---|
| 34 bytes, a result leaf | | 60 ns | 25 ns |
| 65 bytes, a node | 129 ns | 104 ns | 46 ns |
| 704 bytes | 575 ns | | 207 ns |

The streaming hasher buffers, and zeroizes itself on drop because another dependency enables that feature. Transaction
ids could be hashed 16 at once too, but only among transactions of equal length. The benchmark has three lengths and
real traffic has hundreds, so that gain would not be real, and it was left out.

What remains is mostly memory latency, and the id hashing of the reader thread in catch-up (1.1 µs per transaction with
the disk read and parsing), which is why that has its own thread.

## The state root

A root per block would hash about 3,750 x 2 x 8 nodes 40 times a second. A checkpoint every 500 ms hashes each hot
account and each upper node once, on another thread, and a settlement never waits for it. The tree is dense, indexed by
order of creation: 20 levels in flat arrays, with no pointers. The price is that it has no absence proofs.

Proofs need the tree of the last *certified* checkpoint while the next one is hashed. Undo logs in one tree would block
readers during hashing, and copy-on-write pages would all be dirty at these rates. Neither was built. A second tree costs
64 MB, and follows by copying the changed nodes. [A later design](one-copy-of-the-state.md) has one tree after all.

A pure 500 ms rule made a balance read after a payment on an idle network wait for the next empty block, up to a second.
So a block that follows at most four transactions is a checkpoint too.

## Sequence ranges

The cap of 65,536 ranges bounds an account at 1 MiB, but not the work: with one flat list, each checkpoint would copy and
hash that megabyte after a single payment, and a client that uses timestamps as sequences gets there without malice. So
the ranges are in pages of 128 with cached digests, shared between the executor and the hasher. Page boundaries depend on
the history, which is deterministic, and they are part of the digest.

Sharing turned out to be wrong for the common case. An account with several senders has a handful of ranges, and paid three
allocations and three dependent misses per checkpoint for them. The last row of the table above fixed that.

## Opening accounts

Testing a key for small order by verifying a forged signature is one signature check, which would be tens of seconds for
a million accounts. It is now a comparison with seven encodings, and a test checks that table against the equation.
