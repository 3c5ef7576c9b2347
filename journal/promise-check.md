# Independent check of the promises

## Problem

The benchmark's history checker uses the product's own client library, decoders and proof verification, so a mistake
in those is invisible to it. It also sees only what the library lets through, not what a validator actually sent.
`tools/promise-check` is a second checker, written without reading the first. Its [README](../tools/promise-check/README.md)
lists the promises of the starting design, the README and `docs/`, what violates each one, and which ones it does not check.

The decoders and proof verification were written from `docs/formats.md`, and accepted real data at the first attempt.
`docs/ledger.md` did not exist yet, so the precedence of rejections in the replay was read from `crates/ledger`. The replay
is therefore a separate implementation, but not a separate specification; it agrees with the page as later written.

## Result

`tools/promise-check/run` at `1acb3b37f8008663ffe03136a3a6eff9473bb989`: **no violation** in 12 scenarios of 4, 5 and 7
validators, on a shared 32-core virtual machine with the validators' data on tmpfs.

| Applied or compared | Count |
|---|---|
| Faults; lies that validators sent | 200; 64,139 |
| Blocks; transactions replayed, each with its signature | 12,808; 245,263 |
| Commit receipts; settlement receipts | 48,955; 54,056 |
| Account proofs; lookups; claims of absence | 4,811; 6,727; 2,156 |
| Repeats that had no effect; overdrafts; wrong keys; expired payments | 27,887; 8,513; 952; 595 |
| Calls of the CLI; of the Python library; payments reported as unknown | 2,584; 1,865; 52 |
| Audited disks | 57 |

The same 12 passed at `f42a7e3` and `e0c2abd`. Another 80 scenarios ran on earlier commits, with 3 to 7 validators and other seeds; three had
6,000 background payments a second instead of 500. Two of them failed, both on the second finding below.

On separate hosts, at `c1d7dbc`, the checker recorded while the power of 7 validators was cut and their unsynced writes were
dropped: no violation in 9,629 commit receipts, 2,415 blocks and 790 account proofs. The benchmark's own checker found none in
a power cut of all 64 validators at 150,000 payments a second, with 5,993,584 payments. Neither was repeated at `1acb3b3`.

## Findings

Neither lost data or moved money wrongly. Both were answers of an honest validator that contradicted `ledger.proto`.

| Finding | Seen in | Fix |
|---|---|---|
| The absence of an account had timestamp 0 instead of its block's | The first run | `GetAccount` builds an absence as `GetSettlement` does |
| A validator refused a copy that it had ordered. While it rebuilt its sequence index or repaired a batch, it answered a duplicate with a commit proof and then `UNAVAILABLE`, which promises that the copy will not be ordered | 2 of 4 `damaged-files` scenarios | `e43b5b5`: a new answer, `unreadable_settlement`. The same seeds and four more scenarios then passed, with 15 such answers |

## Does the checker see a violation?

The tests plant each kind of violation in a real record, and certify the false statements with the validators' keys. Three
defects were also put into real runs:

| Defect | Reported |
|---|---|
| The ledger skips the check of the payer's key | P6, 220 times. `vatrena audit` passed, since it shares that code |
| The Rust client accepts a stale height, with two `stale_read` liars | P3, twice |
| All five validators lose their disks, which is outside the model | P1 333 times, P2 916 times |

## Wrong guesses and mistakes of the checker

- Two of the first nine scenarios, both with seven validators, reported thousands of lost blocks. The collector read seven logs on threads of one
  Python process, at about 3,000 items a second in all, and the benchmark stopped the validators after a fixed time. Every
  disk passed its audit. The collector now uses a process per validator, and the validators run until it has finished.
  The limit of 10 s per step is unchanged, and the same seeds pass.
- `vatrena log --json` seemed to print invalid JSON. Python's `splitlines` also splits at U+0085 inside a string.
- Three scenarios did not start, because their `availability_ttl_ms` was below the minimum for their Δ.
- The scenarios that looked most dangerous, a single holder of the last bodies that restarts last and an equivocating
  leader across crashes of all validators, found nothing. The only finding under faults came from damaged files.

## Limits

- SIGKILL keeps unsynced writes, so only the runs on separate hosts say anything about a missing `fsync`.
- The lies are the ten behaviors of `vatrena-bench`, and the faults are timed at random. Attacks on a timer's edge are the
  simulator's job.
- No run was long enough to flush a full table of the sequence index (400,000 entries), or had more than 7 validators.

## After the new ordering protocol

A model that wrote none of the code ran the campaign on release binaries. 46 of 47 scenarios passed.

| Commit | Seeds | Passed | Transactions |
|---|---|---|---|
| `60a6a0b` | 1 | 13 of 13 | 251,691 |
| `1909aa8` | 2 and 3 | 26 of 26 | 484,305 |
| `294bfbb`, beside 4,000 payments a second | 4 | 7 of 8 | 1,005,757 |

The failure is **open**: `tools/promise-check/run damaged-files:7 --seeds 4 --background-rate 4000`, seen once, violates P5's recovery time, with no wrong answer. A validator that lost its
results segment repairs one record per round trip, so 1,108 records took 35 s. Requesting runs of records should fix it, and needs a new version of the execution messages.

## Final check of 0.4.0

A model that wrote none of the product extended the checker, and ran it on release binaries of `586ebc9`. Other jobs oversubscribed the 32 cores two to five times, so no latency was judged.
The checker now compares each page of a feed with its replay, verifies assertions and certified changes with its own code, and makes calls that P10 forbids. `state-transfers` and `epoch-change` are new, with Δ = 200 ms.

**No wrong answer and no lost block** in 22 scenarios: the campaign of 15, `epoch-change` with 5 and 7 validators and seeds 2 to 4, and `damaged-files:7 --seeds 4 --background-rate 4000`.
The last is the open failure above. It passed, but one pass does not show that it is fixed.

| Applied or compared | Count |
|---|---|
| Faults; lies | 259; 85,200 |
| Blocks; transactions; boundaries of an epoch | 25,265; 532,193; 7 |
| Commit receipts; account proofs | 70,836; 13,632 |
| Feed entries; signed absences, without those of `slow-bulk` | 785,507; 2,704 |
| Denied calls; audited disks | 4,555; 114 |

The checker follows only a change of a parameter. A one-off script, which relied on the Python library's verification, suspended and resumed one of five members under load. Meanwhile one validator was killed, one wiped and one paused,
and then all were killed. Each of 1,820 payments was sent twice and settled once. 1,819 pairs of a lookup and an absence, the balance, and the payee's feed, live and afterwards, agreed with the receipts, and all disks passed the audit.

| Run that failed | Cause |
|---|---|
| `epoch-change:5` at `3deb599` | The benchmark's host aborted on an underflow. A wiped validator restarts its threads twice in a later epoch, and its counters with them. Fixed |
| `byzantine-leader:5` at `3deb599`: P5 | One validator delivered 840 of 1,025 blocks in the 10 s. The stream ended between two items of one chunk, and the validator had served that block before, so the starved reader probably timed out. The limit is unchanged |
| Six of `epoch-change` | The checker did not read receipt files with changes, and did not pass the genesis to `encode_receipt_file` |
| `slow-bulk:5` at `586ebc9` | The suspended host got SIGHUP when the shell that had started the campaign exited, which killed the validators during the collection. The run was repeated, and is counted once |

Not covered: P8, the bound of P9, a loss of power, followers, adding or removing a member, new keys, a change with Byzantine validators, and the scope `read-own` and revocations.

### A rejection of a settled payment

[The enumeration](payment-enumeration.md) changed five expectations from `id_used` to unknown. They are right, since each repeats a settled transfer under its id, and the payee's balance is still checked.
But one also passed on a timeout, and three did not check which payment the message names. Those four now do.

The remaining false rejection was real. With only the scope `submit`, `pay` and `send_payment` rejected a settled payment whose added UETR belonged to another amount or payer; `pay-file` needs `read-own`.
The lookup of each id now carries the payer's signature, which the API already accepted. Reporting every such conflict as unknown was the alternative, but a true rejection would then never be final.
An expiry is also concluded from the first id only, so it gets the same check.
