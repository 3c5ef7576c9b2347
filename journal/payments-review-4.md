# Review of added ids and of the read path

A model that wrote none of [the edits](payment-edits.md) or [the reads](reads.md) launched four validators from `docs/launch.md`, with credentials of each scope,
and used the commands and the Python client as a bank would. It reproduced each fault below before changing it.

| Input | Result | Fix |
|---|---|---|
| A paid message of 200 rows gains `InstrId`s, and is then sent with only those | All paid twice. The second run read its outcomes from the log, and so reserved nothing | Settled rows reserve their `InstrId` too |
| A transaction with only an `InstrId` gains a `TxId` and an `EndToEndId`, or loses both | Paid twice | A second reservation, within the payee and the amount |
| It gains a `TxId` and another payer, on a machine without the first payer's key | Paid twice, since the first reservation binds only its payer | The same reservation, which binds every payer |
| A paid transaction gains a `TxId` that another payment has, and then a new UETR | Paid twice. Without the UETR it was rejected | The qualified form of an added `TxId` is reserved too |
| The next day's payment has the same `TxId` and amount, and the sender's first UETR | It was withheld, but `lookup` and `pay` reported that UETR as settled, with the first day's receipt | An id of a row that may be another payment names no receipt. With another `EndToEndId`, it is not reserved |
| `pay` under an added id alone, with the scope `submit` | `rejected`, for a payment that had settled | Unknown, in Python too |
| The only source of a log reader sends an item every 2 s | The reader stayed with it: 22 s for a block of eight batches. A run of headers may have 16,384 items | A stripe gets a second source after the longest stall timeout, even if no other stripe has delivered |

Reading showed one more, which has a test but was not run before its fix: a payment under a reused `TxId` that gets a new UETR, and gains or loses its `EndToEndId`,
claimed another qualified reference. It now reserves the `TxId`, within its payee and amount, for one of the two qualifiers. A dry run does not look at that.

## Cost

10,000 transactions with an `InstrId` and a `TxId`, debug builds with optimization, one run each at a load average of about 140:

| | Before: wall time; client CPU time | After |
|---|---|---|
| First run | 7.3 s; 1.5 s | 9.4 s; 2.1 s |
| Rerun with the scope `read-all` | 1.2 s; 0.3 s | 8.4 s; 1.9 s |

Not built: a reservation for the whole set of a file's `InstrId`s, by which an unchanged rerun could skip them. Files without an `InstrId` cost what they did.

## What held

- Another bank's credential, and one with only `submit`, read no balance, statement, feed, receipt or log entry, and got one denial for present and absent subjects. A revoked one paid nothing.
- Eight races of three versions of a transaction, half of them with a paused validator, paid each once.
- A client needs `id_used` from f + 1 validators, and only the payer's marker goes on without the receipt. Every other reservation then ends as unknown.
- The commands and the Python client of 0.3.0 paid and read at new nodes, on a network that 0.3.0 had launched. They refuse a genesis file of version 4.
- Reading found no way for a stripe to cause a gap or a wrong entry, and no fault in the write buffer, the call stream or `restore_certificate`.
- `SubmitBatches` shares the stream of `Submit`, with its quotas, and now has a test of its scope. The test of a flood of reads let its payments fail over; it now sends them to the flooded validator.

## What pays again

- A new batch id, or all ids replaced: a new payment by the project's rule.
- The same `TxId` with a new UETR and another `EndToEndId` or date. This departs from "a payment claims all of its ids", but `daily-counter-2.xml` is exactly that and must be paid.
  A new `TxId` and UETR under the same `InstrId` are the same case.
- With a retention, a date beyond it. The default forgets nothing, so its index grows with the log, and `genesis assemble` says so.
- A payment of an earlier version lacks the new reservations, so an edit that adds or drops its `EndToEndId` together with its `TxId` or UETR is not recognized.
- A transaction that a program signs itself reserves no added id.
