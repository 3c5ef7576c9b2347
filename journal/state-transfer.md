# Starting a node from its peers' state

**Problem.** A wiped or new node replayed the whole log before it served anything: about 16 hours per day of history. The target was current
state and votes within 60 s, with ten million accounts and any length of log, among Byzantine peers.

## The index of ids

Execution needs to know which payment ids are used. That index has up to billions of entries, and no certificate covers it.

| Option | Why not |
|---|---|
| Put the ids under the state root | Every payment would pay for a sorted Merkle insertion, and old networks have no such root |
| Transfer the index, vouched for by f + 1 validators | Runs differ between nodes, so each would have to hash its whole index per request. A follower has fewer than f + 1 sources. Two billion ids are 38 GB, which no link moves in 60 s |
| Ask f + 1 validators about each id | 32 answers for each of 300,000 ids a second |
| **Take the verdict from the block's certified results** (chosen) | The node signs results with ids only after a quorum has, until it has rebuilt its index from the log |

The cost is within the promises: a validator that lost its disk counts as faulty until it holds every body. It needs no new certificate and
no format, and the replay after a restart and the rebuild of a damaged index now take the same path. In that mode a node executed 8 to 16 blocks
(0.2 to 0.4 s) behind finality, at 10 to 40 ms of link delay and with a saturated link.

A first draft added the ids of each `id_used` payment to the set of used ids. That is wrong: a payment with one used and one new id
would have blocked a later payment with the new one. The verdict applies to the transaction.

## Chunks

| Option | Why not |
|---|---|
| Byte ranges of the file, with a manifest that f + 1 validators confirm | Followers lack f + 1 sources, and a false manifest shows only at the end |
| Chunks of the live state, healed by later changes | Needs undo logs or proofs of changes on every source |
| A fresh snapshot on request | A Byzantine peer could make every validator encode a gigabyte, or replace the snapshot under an honest transfer |
| **Subtrees of a stored snapshot, with a table of their paths in the file** (chosen) | The snapshot is up to one interval old, and the node must fetch the blocks since then |

Sources need snapshots at equal heights. The schedule counted from each process's start; it now restarts at multiples of `snapshot_interval_blocks`.

The old batches are fetched as repairs of the lowest rank, and the index's gap is rebuilt as after damage. Execution and the API start after the
download instead of being switched over, so they know nothing of it.

## Measurements

One run each, on one 32-core machine with tmpfs at a load average of 80 to 150. Times count from the restart on an empty disk.

| Run | Votes | Executes the head | Whole log |
|---|---|---|---|
| Ten million accounts (979 MB), 4 validators, 2 Gbit/s, 3,000 payments/s; first version | 15 s | 52 s | 51 s |
| The same, after loading without a second copy in sequence | Not recorded | 26 s | 25 s |
| `state-transfer` at 4,000 payments/s: a million accounts, 5 of 16 validators forge, delay and drop answers | 11 s | 10 s | 9 s |
| 100,000 accounts, 450 MB of old log with two ids each, 200 Mbit/s, 1 of 5 lying, killed once during the backfill | 4 s | 5 s | 43 s |

- In the first row, the download took 14 s and loading the file 34 s. A separate load at that time took 1.2 s to read, 2.4 s to decode, 2.7 s to hash, 10 s to
  build the ledger and 2.4 s to copy. The ledger now indexes the accounts in place. The machine was less loaded in the second row, so part of that gain is noise.
- The download ran at 90 MB/s from three sources, which is what their serving budgets allow. The backfill filled the paced link.
- Not measured: the full rate. With ten million accounts a snapshot is then up to 115 s old, so the node needs up to 10 GB: about 40 s on average and 75 s at
  worst on 2 Gbit/s. A smaller `snapshot_interval_blocks` shortens that, at a gigabyte of writes per snapshot.

## Holes found after the first version

- **A log larger than the disk could not be fetched.** `archive` kept every segment above the index's gap, and old and new batches share segments.
  The gap below a transferred snapshot no longer counts.
- **Old headers were fetched without a limit,** at 17 GB per day of history. They now stay near their bodies.
- **A restart merged the index's new gap with the old one,** so the blocks above the snapshot waited for the whole backfill.

## Catch-up of a distant validator

`distant-catch-up` has 1,540 MB to fetch beside 77 MB/s on a 2 Gbit/s link.

| Setting | Result |
|---|---|
| Virtual time, lanes only, 16 validators, 25 ms or 1 to 2 s away | 16 to 18 s: 95 MB/s, which is 55% of the link's spare rate and 70% of the paced one |
| Processes, 8 validators, a tenth of the rates, 1 to 2 s away | 30 to 33 s at a load average near 100, and 47 to 52 s near 200. The fetch peaks at 55 to 60% of the spare rate |
| Processes, 16 validators of which 6 lie, 100 Mbit/s, cut off for 60 s at 1.5 MB/s | 24 s |

The target of 80% is missed. Pacing leaves at most 78% at this load. Near sources decline a third of the requested bytes, which stay charged to the
pacer. Far away, the first 6 to 9 s fetch little, for a cause not found, and each declined request costs a round trip of 3 s at the end. Headers took 0.3 s,
and execution followed assembly by about a second.

**A wrong guess.** Timeouts during a node's own partition took five of its seven sources to a reliability of zero, so two served everything. Resetting
the reliabilities while no source is heard spread the load evenly, and gained no time: 9.7 s either way in virtual time, and 47 to 53 s against 47 to 52 s
in three concurrent pairs of runs. It was not kept.
