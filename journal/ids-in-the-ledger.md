# The ledger decides a payment's identity

## Problem

In 0.5.0 a transaction with one used id had no effect, so its other ids stayed unused. Clients closed that gap with reservations, markers and reads, which were not atomic.
That caused 25 known issues, eight of them double payments, and a pacs.008 payment took 7 transactions. Now every transaction claims every id; [ledger.md](../docs/ledger.md#payment-ids) has the rule.
This entry covers the format, the index, the API and the Rust client.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Encoding | Add a field to the Borsh details, or a header with flags and short lengths | The header. With two ids, a date and no texts it is 13 bytes shorter than version 5. A namespace byte and two flags leave room for the ids of returns and for encrypted payloads. The namespace is explicit because a `Void` must be able to claim an id of any kind |
| Outcome of a `Void` | `settled`, as for `ReserveId`, or a code of its own | `voided`. Every reader of 0.5.0 had to know that some settled entries move nothing |
| Claim date of an undated payment | Today, or for ever | For ever. The activation can set the horizon after today, so today's claim would not be in force at all. A window that is set and later removed would also let an unchanged rerun pay again. The cost is that a window frees no such id |
| Marking old claims | A bit in each index entry, or the height of the activation | The height, so the index keeps its format and needs no rebuild |
| A second copy of the same bytes | No effect, or `duplicate` | `duplicate`. To tell a copy from a resending with fewer ids, each entry would need a fingerprint. Copies therefore appear in the signer's feed, and a faulty node can show the later receipt, which the client replaces by its holder |
| Quota of duplicates | Failures, the payer's volume, or copies | Copies, and then failures. The quota of failures admits about 16,000 per credential and validator in a burst, less than one resent file. Any validator could exhaust the volume by ordering copies |
| An answer without a holder | Accept it, or ask further validators | Ask, until a quorum has answered or for 5 s. Otherwise one faulty node could make every payment through it undecided |
| A copy that expired, while another transaction has its id | A signed assertion that it has no own receipt, or unknown | Unknown. Each signer would have to read batches, and a `Void` decides the payment anyway |
| Sequences that 0.4.0 dropped | Treat the run as a gap, or merge the missing entries into it | The merge. A gap on all nodes at the upgrade would stop every payment with an id |

The index keeps only the first entry of an id and a date. Otherwise one member could resend an id until every search for it stalls execution. A duplicate has a further entry under a digest of its id fields and date, by which a node finds the own receipt.

## Wrong guesses

- I deleted the client's checks for forgotten ids together with the markers. One was still needed: if the horizon passes the business date while a submission waits, an absence no longer shows that no copy has settled.
  `an_absence_is_no_answer_once_the_horizon_has_passed_the_business_date` failed without it.
- A `Void` first took the path of every operation, so a frozen payer got `payer_frozen` instead of its reason.
- I first gave duplicates no entry of their own, since a rerun would just order an equal one. A model that wrote none of the code showed otherwise: by then the holder's claim can have expired, and `RJCT` became withheld.
  The entry did not suffice, since a merge could still drop the holder. Merges now keep expired claims for W + 1 more days. That doubles the index, to the ratio that 0.5.0 had between stored days and accepted dates.
  An upgraded network, whose W is 2R + 2, gets its former size back by lowering W to R. `a_duplicate_keeps_its_holder_while_its_date_is_accepted` failed before.
- The first rule probed an old UUID only as the text of its own field, and left other encodings to the horizon. The horizon does not apply to an undated payment, and the same model had one paid twice: as a reference by 0.5.0, and then as a UETR.
  The search missed it, because its reference shared the assumption. An undated payment now probes the four encodings that 0.5.0 looked up; 0.5.0 reserved any other as a UETR. That costs four probes per UUID, only on an upgraded network.

## The search

`every_outcome_agrees_with_the_reference` runs the real ledger and the real index, with flushes, merges and dropped entries, against a reference that compares texts and forgets nothing. A history has 30 blocks, with moved ids,
two encodings of a UUID, dates and timestamps at the edges, old versions, the activation and changes of the window. A second ledger replays the outcomes without an index. CI runs 300 seeds. One run of 10,000 found no difference.

Each of six deliberate faults failed it:

| Fault | First failing seed |
|---|---|
| A duplicate gets no index entries | 0 |
| Claims expire one day early | 0 |
| A run keeps one date per id | 0 |
| An undated payment claims its ids under today | 3 |
| The first block after the activation counts as old | 11 |
| A UUID is not probed as the text that an old version claimed | 76 |

## Measurements

Unless noted, they ran on one 32-core machine that other jobs kept busy, so wall times are upper bounds and latencies are not comparable.

**Execution.** One validator executed 1 million payments on an empty index, by the method of `scripts/old-ledger.sh`. The versions ran alternately. The load average was 18 in the first run, and 42 to 69 in the others.

| Version | Ids | Executor, ns of CPU per payment | Reading and decoding, ns |
|---|---|---|---|
| 0.5.0 | 2 | 949; 1,319; 1,229; 1,249 | 1,169; 1,419; 1,419; 1,478 |
| Version 6 | 2 | 1,129; 1,269; 1,229; 1,299 | 1,249; 1,349; 1,279; 1,359 |
| Version 6 | 3 | 1,409; 1,369; 1,389; 1,409 | 1,409; 1,448; 1,478; 1,518 |

With two ids the difference is within the noise. A third id costs the executor about 12%.

**`local-ids`,** three alternating runs each, had no violation and no unresolved payment. The executor took 0.050, 0.047 and 0.056 cores in 0.5.0, and 0.052, 0.042 and 0.055 now.
The steady median to settlement was 305, 429 and 189 ms, and now 239, 604 and 124 ms; it followed the machine's load, which was 72% to 97%.
Four alternating runs each on a quiet machine with 32 cores, on tmpfs, also had none, and were equal within their noise:

| Commit | Commit p50, ms | Commit p99, ms | CPU of the validators, s |
|---|---|---|---|
| `047f9a22` | 246; 179; 185; 166 | 1,211; 376; 330; 283 | 460; 445; 431; 441 |
| `d43a3d72` | 155; 269; 186; 154 | 316; 628; 396; 268 | 451; 434; 436; 444 |

**A pacs.008 of 100,000 payments** with a UETR and a `TxId`, on four validators with Δ = 200 ms and the scopes `submit,read-own`:

| Run | Wall time | CPU of the client | CPU of all nodes |
|---|---|---|---|
| First | 4.1 s | 7.9 s | 6.6 s |
| Rerun, twice | 3.6 s; 3.7 s | 7.0 s; 7.3 s | 2.6 s; 2.5 s |
| The same `TxId`s with new UETRs: all duplicates | 6.0 s | 13.8 s | 13.9 s |
| Their rerun | 6.7 s | 14.5 s | 5.9 s |

At a load average of 137, a later build took 8.2 s, and 6.0 and 5.6 s for reruns, with about the same CPU times. Under a profiler, the first run took 6.2 s and a rerun 5.2 s. The client's profile is flat.
Two changes serve reruns, and were not measured separately. A node answers up to 64 transactions of a stream in one turn of its read pool, which charges 50 µs per turn. The client verifies the signatures of the returned transactions in batches.
It still verifies those of holders one by one.

**Faults.** With three ids, one run each of `local-feeds`, `local-attacks` and `state-transfer` had no violation. Two earlier runs of the last failed, because a wiped node did not start at all; `ab310be0` corrected that.
A network of 0.5.0 with a retention was upgraded and activated. Its old payments were not made again, its audit passed, and the answers stayed the same after every node had lost its index.
