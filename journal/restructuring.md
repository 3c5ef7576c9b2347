# Restructuring the node around IO-free machines

## The problem

A model's review of `7790a5d` found that the IO-free design stopped at `consensus` and `lanes`. Header catch-up, result
certification and the logic around both cores were in `node`, tied to threads, `Instant` and one shared `Context`. The simulator ran
495 lines of stand-ins instead, so 100,000 seeds said nothing about that code. In `Context`, any thread could push to any queue,
about 20 sites dropped items without a count, eight channels were unbounded, and relaxed metrics decided admission, certificate
fetching, snapshots and what the write-ahead log may drop.

## The layout

`7c419c3` split the crates and removed `Context`; `fe7e96e` made the machines. Neither changed an existing wire or disk format.

| Question | Options | Choice |
|---|---|---|
| Where do the API's handles live? | Traits in `api` with an adapter in `node`; or concrete types in crates below both | Concrete types: `runtime`, `storage::FinalizedLog` and `execution::Settlements`. Each trait would have had one implementation |
| Where does the audit go? | `cli`, as the review proposed; or with execution | `execution`. The benchmark runs the audit too, `cli` is a binary, and the audit's tests need executed nodes |
| How does a machine reach the disk? | Every access is an action; or a trait for page-cache reads and writes, and an action for a sync | The trait. Verifying one response reads up to 256 stored blocks, each depending on the last, which as actions is a state machine of its own. Only the sync has an ordering that matters for crashes |
| Does a machine own its store? | Owned; or an argument of each call | An argument, so the simulator's disk outlives a crashed process without shared ownership |
| What does a full queue do when the item must not be lost? | Block; grow; or stop the node | Stop the node, with a capacity far above the bound that back-pressure enforces. `bulk` and its workers feed each other, so blocking can deadlock |

## Stopping on a fork

Before, a contradiction ended in exit status 1 and a restart, or was not noticed: header catch-up took a certified block that
contradicted the store for an invalid response, and never compared a fetched block's parent with the stored block below it. Now
`HeaderSync` is the one place that compares, and every source leads there: consensus, a catch-up response, a header from a peer's
write-ahead log, a bare certificate for an old height, and a result certificate.

Three things went wrong on the way.

- The first version left out result certificates. A node that restarts with an uncertified block asks for its certificate at once, long
  before header catch-up notices a stall, and would have exited with status 1 and no evidence.
- The first version let one Byzantine peer halt a validator that was catching up. It sent an altered header with the genuine
  certificate of that height; the certificate verified, and nothing checked that it named a *different* hash. The unit tests had forged
  certificates and real forks, but not this mixture. The simulator found it within minutes of first running the real machine. A check
  that stops the node for good is itself a way to halt the ledger, and needs hostile tests as much as a voting rule does.
- The test with real processes failed in 5 of 8 runs with evidence that proved nothing. After a restart, consensus finalized the other
  side's certificate for a height that the block store already had, emitted nothing, and then reported its own chain as the contradiction.
  It now has every such certificate compared with the store.

## Delays on a payment's path

| Delay | Change |
|---|---|
| Assembly waited until `chain` had stored the header and `bulk` had read it back | `BulkPlane` uses the header from consensus if it extends its predecessor, and the log serves it until the store has it |
| The thread that syncs batches also published blocks | `bulk` publishes; it is an update of memory |
| The certifier slept 2 ms after every pass | It coalesces peers' signatures only while no executed block awaits them |
| The owner hashed its batch again for the commit proofs | The sealed batch keeps its tree |
| A holder slept 2 ms, verified, and only then synced | It syncs during the wait and the check of the transactions, and does not wait if the previous batch arrived more than 2 ms earlier |

**Storing before verifying.** Appending raw bytes on arrival overlaps the most, but a stored record could then have a valid id with a
wrong body or signature. After a restart it would shadow the good copy, and any relay could fill the disk. So a batch is appended after
its body and its owner's signature are checked, which keeps the invariant that the disk already had. A marker for verified batches
would have been a new format and a second write. Instead, start-up checks the transactions of the stored batches above the finalized
lane heights, which the lane quota bounds. After one invalid transaction, a lane's batches are stored only once verified.

**Measurements.** Four validators, 15,000 payments a second for 6 s, control delay 1-5 ms, bulk delay 10-20 ms, on a shared 32-core
virtual machine that other work kept 25-96% busy. The versions ran alternately. Each cell lists every run, in ms.

| Version | Commit p50 | Commit p99 | Settle p50 | Settle p99 | Verification p50 |
|---|---|---|---|---|---|
| Before `fe7e96e` | 95, 79, 77, 97, 95, 84 | 127, 104, 101, 305, 129, 200 | 110, 89, 87, 111, 110, 94 | 150, 116, 111, 352, 150, 239 | 4.0-5.1 |
| `fe7e96e` | 96, 77, 84, 93, 90, 78 | 138, 104, 128, 140, 123, 106 | 110, 87, 95, 105, 102, 88 | 157, 119, 148, 158, 140, 120 | 3.8-5.4 |
| `fe7e96e`, `verification_pool_us = 0` | 83, 73, 92, 92, 80, 74 | 118, 96, 153, 190, 139, 99 | 94, 83, 106, 106, 90, 84 | 137, 106, 172, 207, 152, 110 | 1.6-2.7 |
| A second series: before `fe7e96e` | 80, 83, 82, 80 | 108, 112, 110, 105 | 90, 94, 94, 90 | 123, 129, 127, 119 | 4.2-4.3 |
| `fe7e96e`, and no wait for sparse arrivals | 77, 77, 77, 86 | 103, 104, 103, 124 | 88, 87, 87, 98 | 114, 116, 115, 141 | 1.8-2.4 |

The expectation was that the overlap would remove the pool's wait. It did not: this disk syncs in about 1 ms, so the wait and the check
were the longer branch, and `fe7e96e` alone is within the noise. Not waiting saved about 2.4 ms of verification, and here cost no CPU time,
because batches arrive 7 ms apart and never shared a pool. With 64 validators they arrive 0.5 ms apart, and pooling halves the cost per
signature. Hence the rule by the gap between arrivals. In the second series, commit p50 fell by 3-6 ms in three pairs, and rose by 6 ms in
the fourth, during which the machine was 90% busy against 65%.

The other changes were not measured one by one, the kept tree is in none of these runs, and nothing here was measured at 150,000 payments
a second. Between execution and certification 8 ms remain at p50, part of it the wait of signatures for another control packet.
