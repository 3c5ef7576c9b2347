# Simulating the whole node

## Problem

The protocol simulator runs the state machines, with models of the disk and the ledger, and ends at an epoch's boundary. The bugs of 0.4.0 and 0.5.0
collected outside it: in start-up, storage repair, archives, the API and the passage between epochs. Only process tests reached that code, each with one schedule and no power loss.

## Options

| Option | Covers | Cost | Verdict |
|---|---|---|---|
| Extract each thread's loop into a step function | `node` and `execution`; not the API, the mesh or the client | About 40 loops rewritten, and a second wiring of them | Not built. Five redesigns were changing those loops, and the bugs were in the wiring and the order of IO calls |
| A runtime trait for threads, time and sockets, as in FoundationDB or madsim | Everything | Every use of `Instant`, `sleep`, Tokio, mio, crossbeam and parking_lot; each later one silently breaks replay | Not built |
| Override functions of the C library, and pass a token between real threads | Most | Misses the direct system calls of rustix and of the C library itself. A switch waits for the real scheduler | Not built |
| **Trap the system calls** | Everything below `run_node`, unmodified | A kernel of about 2,200 lines, with unsafe code in one module. Linux on x86-64 only | Chosen |

Only the last was measured. A trapped call costs 1.1 µs. An unknown call aborts the run, so new code cannot escape the simulation unnoticed.

Syscall User Dispatch turns each call into a signal. The handler has all registers of the caller, so a thread switch copies registers and the pointer to thread-local storage, and `clone` creates
no real thread. A kill discards a process's threads and leaks its memory, which is why each seed has a process of its own.

All simulated processes share their `static` variables. The product's are keyed by path, so each process sees its disk at another mount point. A static thread pool would break this: it would die with its first user.

## Exact replay

| Step | Runs of one seed with equal traces |
|---|---|
| Trap system calls, overwrite the vDSO's clock, turn off address randomization | 0 of 3 |
| Also emulate `rdtsc`, and hide `rdrand`. The TLS library draws entropy from both, and heap addresses had diverged after 0.18 s | 3 of 3, for each of three seeds |
| Also run a copy of the program from memory | Added after a failing seed passed in a copy of the binary at another path |

The two measures of the second row were not tried separately. That heap addresses matter at all is probably due to parking_lot and foldhash, which hash them.
The log is always formatted, and `--trace` only prints it, since formatting allocates.

## Speed

On a shared 32-core machine at a load of 50 to 60, in the `dev` profile and with real signatures and TLS, one run simulated 49 s in 4.2 s. 200 seeds with 24 jobs simulated 6,654 s in 64 s.
So the protocol simulator stays for 64 validators and for searches over timing.

## Fixed bugs, put back

Each fix was disabled by one condition in the present code, and random seeds ran from 0, up to 240.

| Bug | First failing seed | Failure |
|---|---|---|
| [A damaged changes file prevents the start](bugs/bug-lost-changes-file.md) | 3 | The node exits |
| [An empty results directory does](bugs/bug-results-directory-empty.md) | 7 | The node exits |
| [A bad sector does](bugs/bug-bad-sector-at-start-up.md) | 24 | The node exits |
| [Results deleted everywhere after a change](bugs/bug-results-deleted-after-change.md) | 27 | No recovery: certified height 0 |
| [A restore reopens an ended epoch](bugs/bug-fork-in-ended-epoch.md) | None of 240; seed 0 of `restored-quorum` | The node reports epoch 0 |
| [Lost batches do not count as a fault](bugs/bug-lost-batches-not-counted.md) | Seed 0 of the script that is now `lost-log`; random seeds do not check the mark | No mark |
| [Results lost during a backfill](bugs/bug-results-lost-during-backfill.md) | **None of 240** | Probably because the backfill of a short log ends within a second |
| [An old head signed after a power loss](bugs/bug-power-loss-witness-signs-old-head.md) | **None of 240** | It needs a partition, a power loss and a read to coincide |

So random seeds found four, and two more needed a script that was written with the bug in mind. The two misses keep their own tests.

Four mutations tested the checks themselves. No mutation has yet triggered the check of votes, or that of lost receipts: a lost body stops the run earlier.

| Mutation | First failing seed | Failure |
|---|---|---|
| Syncs of batch segments do nothing | 0 | No recovery: execution stops |
| Syncs of the write-ahead log do nothing | 0 | No recovery: `data_lost` |
| Syncs of directories under `data/` do nothing | 4 | The same |
| The executor ignores the index of ids | 1 | A payment is executed twice |

## What it found

- [The scan raced with the snapshot writer](bugs/bug-scan-races-with-snapshot-writer.md).
- In its first 60 seeds, 25 failed because a start by state transfer listed a result store that did not exist yet. That regression was minutes old, and was fixed independently.
- The scan does not read the framing of records, or a segment's header. Damage there after the last checkpoint is unreported until the next start, and `audit` refuses the directory until then.
  Two seeds met that. It has [since been fixed](bugs/bug-scan-skips-framing.md). Only after such damage does a random run restart the nodes once before it requires the audit to pass.
  A first version did so after any corruption, which a review by another model rejected as weaker.
- A node that starts while `vatrena archive` adds a store to a lost manifest exits once, since that store is locked. The service manager restarts it, and the run accepts that exit.

About 3,800 random seeds ran on five successive builds. None lost a payment, paid twice, forked, or gave a stale answer.

## Wrong guesses

- The first check of votes reported equivocation in every run with a change. A committee also verifies the signatures of earlier epochs, so a vote belongs to the earliest epoch that verifies it.
- A node may refuse to start with both copies of its manifest corrupt. That failed 18 of 1,500 seeds, until the simulated operator followed the message.
- 256 disk operations did not reach the end of a change. It takes about 320, as a client sees it.
- The simulated `stat` counted a file's holes as allocated. After an admission, the sparse location index therefore exhausted the budget of every node with a store, and those nodes refused payments for the rest of the run.
  Only 1 of 320 seeds failed, since that needs a quorum of such nodes. A recovered node must now have space for payments; without the fix, that check failed 2 of 24 seeds.
- One script deleted the log and then the indexes. A node that has once lost a segment, and then its checkpoint, counts itself as faulty, so the two are separate scripts, as the process tests were.

## What it replaces

Nine process tests became scripts: four of `lost_paths.rs`, two of `epochs`, and one each of `storage.rs`, `state_transfer.rs` and `ended_epochs.rs`.
The private clusters of `consensus`, `lanes` and `execution` remain. Their tests assert on single messages, link capacities and forged certificates, which need hooks that the protocol simulator lacks.
