# Feeds, statements and proofs of absence

## The problem

Three answers had no proof. A bank with `read-own` merged the streams of 32 validators to learn of its payments, each of which scanned the whole
log for it. A statement scanned the log: 7.7 s for 23 entries among 3.4 million. An absence took 32 calls, and no follower could give one.

The constraints: execution keeps its rate; packets and disk writes are scarce; old logs replay to the old results; and a proof reveals nothing about
another bank's payments.

## Options for the proof

Only the last was built. The costs of the others are estimates.

| Option | Covers | Why not |
|---|---|---|
| An entry count or hash chain in each account's leaf | Account feeds | Changes every state root, so it needs an activation height and a new snapshot format, and says nothing about earlier blocks. A member's feed would wait for a checkpoint |
| A root over the members' entries in each result header, or a third certificate per block | Member feeds | The lowest latency, and no further packet. But it needs an activation, secret salts (an empty sibling leaf shows that a bank was idle), and signatures on the control plane. An account's statement would still visit every block |
| A Merkleized id index | "No such payment" | About 30 hashes and a random write per id, at 300,000 ids a second |
| A sorted tree of account names, and the sequence set of an account proof | Accounts and sequences | Leaves out ids, which banks use most |
| Absence from the payer's complete feed | All claims | Reads the feed of the whole retention period |
| **f + 1 signatures on demand** | Everything | Costs a bulk round trip per answer, and nothing while nobody asks |

Ids need the last option in any case. It also covers the other four, and the history before the upgrade, with no change to a stored or signed
format. So the migration is the rebuild of a derived index, which a damaged file and a state transfer need anyway.

Decisions within it:

- **Positions, not a count.** A client cannot check that an account belongs to a member, so under a count a node could swap an entry for another bank's payment.
  A digest of transaction ids would make 32 validators read every batch. Positions come from the index alone, and the existing receipt binds each to its transaction.
- **A nonce in each absence.** Without it, a node could replay "absent" for several seconds after a settlement, which 32 direct calls did not allow.
- **One signature per assertion.** A signed Merkle root over many would be cheaper, but one lookup that races with its settlement would void the rest.
- **Ask all validators.** Asking f + 1 and hedging would halve the messages, and add a timer and a score.
- **Witnesses share time, not turns.** With equal turns, 31 peers that each ask for a cold history (60 ms) would delay every other assertion by 2 s. A query is still not preempted.
- **No refusal message.** A node that waits for signatures on an absence repeats its lookup at each block instead.

## The lag of a feed

The first version (`4d749cc`) certified each page on request. I expected a lag of one bulk round trip; an entry also waits for the previous page, so it was up to two. Now a
node requests a followed member's next 8 to 12 blocks in advance, and validators sign each on executing it. Account feeds keep the first method, since there can be thousands.

`local-feeds` with 8 validators, 8 member feeds and 5,000 payments a second, alternating, on a 32-core machine at a load average near 150. The lag runs from the block's timestamp, in ms:

| Version | Feed, p50 / p99 | Payers' receipts, p99 | Cores per validator for signatures |
|---|---|---|---|
| On request | 168 / 243; 166 / 235; 166 / 236 | 46; 40; 40 | 0.013 to 0.016 |
| In advance | 71 / 566; 61 / 81; 63 / 91 | 398; 46; 46 | 0.032 to 0.034 |

The machine stalled in the first run of the second row, as its receipts show. The price is 1.25 messages per block from each validator to each node that serves a member's feed. With 16
validators that each served one, TCP segments per block rose by about 30% (one run each). If that matters on real hosts, the root in the result header is the next step.
With 16 validators and 15,000 payments a second, on the same overloaded machine and with all 20 readers on two threads, members' feeds had a p50 of 106 and 112 ms and a p99 of 459 and
815 ms, while the receipts' p99 was 154 and 279 ms. Account feeds had a p50 of 273 ms.
An absence took 99 to 110 ms at p50 in the runs of the table. Nothing here was measured at 150,000 payments a second.

## The index

| Option | Bytes written per payment | |
|---|---|---|
| A second instance of the id index, with four entries per payment | About 140, estimated | Its tables cannot list a range |
| A pointer from each entry to the account's previous one | About 10, estimated | Needs state per account, reads only backward, and cannot be rebuilt out of order |
| Sorted runs without merges | 8 | A day at the full rate has 25,000 files to search |
| **Sorted runs, merged twice, 16 at a time** | 8.2, three times | |

`cargo run --release -p vatrena-bench --example feed_index -- DIRECTORY 100` (100 million payments, a million accounts, 23 runs; one run on that machine):

| Entries of the account | Listing them, evicted from the page cache | Cached |
|---|---|---|
| 9 | 36 ms | 0.9 ms |
| 164 | 46 ms | 3.5 ms |
| 1,486 | 63 ms | 1.3 ms |

CPU time per payment, from three runs of 9 million: 54 to 57 ns on the executor, whose ledger alone takes 300 ns; 249 to 257 ns to sort and write; 178 to 197 ns per merge.
That is 0.1 cores at 150,000 a second. I guessed that the sort dominated the 315 to 441 ns of the first flush. The profile showed one cache miss per posting inside the encoder;
gathering the positions in a loop of their own removed a quarter.

## End to end

One validator with 3.4 million payments of two ids each, on tmpfs:

| Task | Result |
|---|---|
| `vatrena statement` with 13 to 23 entries | 0.10 to 0.13 s |
| With 930 and 985 entries | 0.5 and 1.0 s; each entry reads and hashes its batch |
| Rebuilding the whole index, as after an upgrade | 6.1 s of CPU time, 530,000 payments a second |
| Python, verifying a feed of 118,000 entries | 23 to 28 µs per entry; 79 to 87 µs with every transaction decoded |

An average member of the main workload has 4,700 entries a second, so Python needs 0.4 cores for it. The member with the busiest account has about 25,000, which one Python
process can verify but not decode. No log of 100 million payments fit the disk, so only the index was measured at that size.
