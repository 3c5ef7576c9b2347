# Edits that still paid again

A model that wrote none of the earlier designs took the edits that [the third review](payments-review-3.md#what-no-id-can-show) and
[the review of forgetting](old-ledger-review.md#what-remains) had left open. The rule stays that only the sender's ids identify a payment. Where unused ids prove
nothing, a run withholds the row and names what the sender can state. No new rule compares a row's content with a payment.

## An id that is added, and then sent alone

| Option | Verdict |
|---|---|
| The ledger consumes the other ids of a transaction that it answers with `id_used` | Not built. It would cover every client, but admission answers a repetition without ordering it, and any conflicting payment would use up its own UETR |
| Report the repetition as a conflict, as `pay` did | "Rejected" was false, and the third version was paid |
| A `ReserveId` for the added id, which names an id of the original | Chosen, in the commands and in Python. Readers follow it if both have one payer |

Another UETR under the same `TxId` is not reserved: the sender may mean a new payment, and could not then keep its UETR.

## Ids that are added while the batch id is dropped

| Option | Verdict |
|---|---|
| Require a batch id with every CSV file | It breaks every program that sends files with ids |
| Reserve the digest of the rows without their ids | It misses the likely case, in which ids are added in order to append a row |
| Mark the payer by a fixed sequence, which its account proof shows for free | Not built. Only a rejected payment can consume it, and a file with many payers would exhaust the quota of failures |
| Mark the payer by a `ReserveId`, and then withhold its files that have no batch id | Chosen. One transaction or one read for each payer |

The first version needed the marker's receipt, so no new batch could be paid while that lay in an unmounted archive; a storage test showed it. A validator now answers
such a reservation with `id_used`.

## A client of 0.1.0

| Option | Verdict |
|---|---|
| Validators refuse its generated sequences | It stops `pay` of both old releases, and puts code for old programs on the main path |
| Send nothing until the network has a directory | It makes every member wait for a quorum |
| Consume the sequence at which that version starts the batch id | Chosen, and only until the directory exists, so that sequence ranges stay bounded |

With the binary of 0.1.0 on an upgraded network, the rerun failed and paid nothing both before the directory (at the reserved sequence) and after it (at the account proof).
A run of that version which has read the account before the reservation can still pay its rows after the first.

## Forgetting

Each extension of the memory only moves its end. But a message's `CreDtTm` precedes any payment of it, so a date within the retention of that time is always covered, and a later
one is withheld. An `InstrId` reservation is not renewed by later payments. Keys per period were worked out on paper and leave a gap of one period, and keys per day cost a read for each
day of the retention, so such a network sends no transaction that has only an `InstrId`.

## Smaller ones

| Fault | Fix |
|---|---|
| Any customer could reserve its member's `InstrId` | A reservation for transactions with only an `InstrId` binds only its payer; others go on to one of their own |
| The scope `submit` learned which ids are unused | An absence takes a transaction that the payer has signed. A holder of a payer's key can still submit one and see `id_used` |
| A program had to wait for a revocation itself | Both libraries wait before they report its settlement |
| Python checked only an IBAN's length and checksum | One file of vectors for both languages. Writing it showed that the Rust library lacks Pakistan and Honduras |

## What is a new payment

- A new UETR together with a new `EndToEndId` or, without one, a new date. `daily-counter-1.xml` and `daily-counter-2.xml` differ in nothing else, and both must be paid.
- The same rows under a new batch id, or with all ids replaced.
- With a retention, a CSV row, a command or a new message whose date is beyond it.

A revoked credential that reaches one validator alone still ends as unknown, not as denied. One validator may lie, and order the payment all the same.
