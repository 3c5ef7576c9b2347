# A payment's status follows from receipts

## The problem

Up to 0.5.0, clients inferred a payment's identity from reservations, markers and reads that were not atomic. That caused 25 known issues, eight of them double payments,
and five rounds of fixes did not converge. A pacs.008 payment with three ids cost seven transactions.

## The decision

Every transaction claims every id, so a client signs one transaction and applies one table to the answer ([payment-ids.md](../docs/payment-ids.md)).
`payments` has those rules without IO, and `sender` the sending loop. The inference was deleted, not ported.

| Question | Options | Choice |
|---|---|---|
| Dates are optional, so what tells January's undated row 1 from February's? | Nothing: February is `ACSC` and unpaid. A digest of the file in each row: the payee's bank can confirm a guess of the other rows. Requiring a date: breaks documented commands | One `Void` per file claims its digest, and the rows name that transaction |
| Do titles matter under a batch id? | The first version ignored them, and an independent test got `settled` for next month's unpaid payroll | They are compared for undated rows, if both runs recorded one. Ignoring the titles that 0.5.0 recorded had the same fault |
| Who voids a row with an invalid payer? | A launched network has no settlement account until the member opens one | That account, else any of the member's whose key is present. The `Void` then has no text |
| At which member, if the row names none? | The first version took the client's own. A client with two members' keys then got `ACSC`, and `RJCT` after a change of the BIC | Such a client does not send the row |
| `--id-fields` without any configured field | A forgotten option in the rerun paid twice | The file is refused |
| Use the own receipt before the horizon? | That would keep `RJCT` stable, and the first version did. The search refuted it at seed 1362: the ids expire, the row is paid under a later date, and the old row is still `RJCT` | Only `ACSC` or withheld |

## The search

`crates/payments/tests/rule` runs the real ledger and the real status function. The index, the node's selection of receipts and the earlier releases are approximated, and batches are not searched.
30,000 histories of 14 steps had no violation. A lying node answers with any own receipt and any subset of up to six executed ones. Each deliberate defect was found:

| Defect | First seed |
|---|---|
| A rejection without a `Void` | 0 |
| Only the first id is claimed; a duplicate claims nothing | 2; 2 |
| A claim expires one day early | 9 |
| A duplicate does not renew a claim | 19 |
| The age of a holder is not checked | 30 |
| No bit for a claim from before the activation | 58 |
| No delay of the first horizon | 591 |
| An undated payment of 0.2.0 gets the date of its block | 1713 |

## Speed

`scripts/payment-file-benchmark.py`, with 100,000 rows, four validators and a scoped credential. The 32 cores had a load average of 180 to 220 from other work, so the wall times vary widely.

| File | First run | Rerun | CPU of the client |
|---|---|---|---|
| pacs.008 with UETR and `TxId`, two runs | 17.1 s; 5.2 s | 19.4 s; 3.6 s | 6.7 to 8.2 s |
| CSV with ids | 12.8 s | 14.4 s | 5.8 to 5.9 s |
| CSV batch | 10.5 s | 9.2 s | 4.9 to 5.0 s |
| CSV with sequences | 6.8 s | 13.6 s | 4.9 to 7.4 s |

On the idle machine, three runs of the pacs.008 took 4.10 to 4.26 s. The rerun of a file with sequences took 12.5 to 12.7 s, since it looks up each one; its scan of the log was deleted with the rest.

Four threads sign and verify, with 68% of the samples. The main thread parses, plans and writes the report, with 32%, and is the next bottleneck. No function has more than 6%.

## Outdated reproductions

`cases.txt` of that test keeps the histories of the deleted process tests and known issues. These scripts assert the old rule:

| Script | Now | Test |
|---|---|---|
| `frozen-payer-added-id-rjct` | `ACSC` at once | The case `id-added-by-frozen-payer` |
| `expired-reason-unverified` | The cancellation is a `Void` | The cases `cancellation-of-paid-row` and `attempt-in-flight-during-cancellation` |
| `add-member-archive-halt` | Its client of 0.4.0 refuses `id_fields` in a new `client.toml` | Unrelated to payments; remove that key to run it |
