# One copy of the state, and snapshots without a pause

A profile of 0.5.0 with 40 million accounts, on 14 vCPUs, showed four limits. An account took 520 bytes, since the accounts and the tree each existed twice. A start took 88 s on one thread.
Encoding a snapshot on the `state-hasher` thread stopped settlement for 3.3 s on all validators at once. And that thread limited a ledger with uniform payers to 256,000 payments a second.
The targets were 250 bytes, 15 s and no pause.

## The design

The second copy existed so that proofs and snapshots could read the certified checkpoint while execution went on.

| Option | Verdict |
|---|---|
| Keep both copies, and encode the snapshot from copy-on-write chunks | It ends the pause, but not the 520 bytes |
| A persistent tree of accounts | Each lookup gets further dependent cache misses, and the executor is already bound by those |
| **Keep the earlier version of each account and node that has changed since the certified checkpoint** | It costs one copy per changed account and checkpoint, made while the account is in the cache |

Only the last was built. [An earlier entry](executor.md#the-state-root) rejected undo logs because readers would wait for hashing. They do not: hashing only reads the tree, and a short swap then applies the new nodes and leaves the old ones as the undo log.

The snapshot writer copies 4,096 accounts at a time from the running ledger, and keeps the versions that the ledger releases for the chunks that it has not written yet. The file's format is unchanged.

## What each change gains

The machine had 32 cores and a load average of 100 to 170 from other jobs, so times are upper bounds. The figures before are from the profile above unless stated.

| Change | Before | After |
|---|---|---|
| One copy of the accounts and of the tree; by the sizes of the types | 520 bytes per account | About 272 |
| The lower sequence ranges behind one pointer, which most accounts lack | 200 bytes per `AccountState` | 160; with the above, 234 to 236 resident at 40 million accounts |
| The snapshot streamed from the earlier versions | A pause of 3.3 s, and 4.4 GiB more at the peak | At 10,000 a second: the worst second's settle p99 was 196 ms, against 80 to 120 before the snapshot. At 30,000, on a saturated host: 830 ms, against 90 to 400 |
| A snapshot decoded, hashed and indexed in parallel, from its table of chunks | 10.8 s for 10 million accounts | 5.4, 5.8, 5.9 and 7.2 s for 40 million, and 31 CPU seconds |
| `accounts.csv` in one pass; one thread splits the rows, and the others hash, parse and index them | 88 s | 18.6, 19.4, 20.9, 22, 32 and 35 s, and 57 CPU seconds. The threads waited twice as long for a core as they ran |
| The file's limit raised from 4 to 64 GiB | 50 million accounts were refused | They start in 25 s, with 232 bytes each |
| Checkpoints hashed in up to four parts | `state-hasher` 1.07 to 1.44 µs per payment, on the development machine | 0.28 to 0.52 on that thread, and 0.8 to 1.0 on the workers |
| One summary per page of reservations instead of two ordered sets, and answers prefetched | `executor` 3.59 and 3.94 µs per instant payment, on the development machine | 3.30 and 3.46 |

The first start misses its target of 15 s on the development machine. 200 million accounts were not run.

## What did not gain

**The executor became slower.** Keeping the earlier versions raised it from 0.88 to 1.15 µs per plain payment to 1.01 to 1.60, in five alternating pairs of `scripts/measure-replay.py` with a million Zipf accounts.

**A catch-up on 8 contended cores did not become faster.** Those pairs ran at 377,000 to 546,000 a second before, and 329,000 to 465,000 after. The guess had been that the hasher bounds it. But `verify` takes 4.7 to 5.5 of its 8 to 9 µs per payment, at a low
priority, and the executor needs its results in order. Eight workers that woke for every checkpoint only added to the contention: together they waited 4 s a second for a core. So they now wake only for a checkpoint that is large or late, and at most four do.
A replay after a restart no longer verifies signatures at all, since it has the certified outcomes.

**Moving the result trees, postings and index entries off the executor was not built.** In its profile they are 8%, 7% and 10%. The next block needs the index entries, and the postings need the ledger's lock, so only the first could overlap with execution.
Most of the rest is cache misses on accounts, reservations and ids.

## Where a catch-up stands

With all 32 cores and a load average near 40, the `executor` thread is the limit. These are three runs each at 4161c57e; the earlier design was not run under these conditions.

| Case | Payments a second | `executor`, µs per payment | Peak MiB |
|---|---|---|---|
| Every signature is verified | 688,000 to 779,000 | 1.27 to 1.44 | 740 to 759 |
| The same with `MIMALLOC_ALLOW_THP=1 MIMALLOC_ALLOW_LARGE_OS_PAGES=1`, alternating | 824,000 to 946,000 | 1.04 to 1.20 | 909 to 965 |
| The results and indexes are stored, so no signature is verified | 917,000 to 947,000 | 1.05 to 1.08 | 580 to 646 |

Huge pages thus gain about a fifth, for 200 MiB. They stay off, since their effect on latency and on a long run's memory is unmeasured. [A later entry](execution-pipeline.md) turns them on, and has a replay verify every signature again.
