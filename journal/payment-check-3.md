# A third independent attempt: instant payments, the gateway and encrypted payloads

## The problem

The [second attempt](payment-check-2.md) ended with a false alarm in its oracle, and missed three of six planted faults. Instant payments, the gateway and encrypted payloads had no independent test.
A model that wrote no product code repaired the check and tested those features. All verdicts are model-labelled.
Every run used the `dev` profile, four validators on loopback, and a shared machine whose load average was often above 60. Nothing here is a timing.

## Repairing the check

| Planted fault in the Python client | Why it was missed | Repair | Result |
|---|---|---|---|
| A missing holder is ignored | The oracle asked only whether a rejected row was paid under its own ids | `proven RJCT`: each used id needs a holder | Caught in 1 of 1 run |
| The receipts of an answer are not related | **After any change, Python never asked the lying node.** A client that learns of a change moves to the next validator, and each call was a new client | The call first follows the changes. The node also substitutes unrelated receipts | Missed in 1 run with only the new lie, then caught in 1 of 1 |
| A rejection from before the horizon | Both of the above | `proven RJCT` also forbids that date | Caught in 1 of 2 runs with the horizon of the longest past window, and in 1 of 1 with the log's own |

The three faults that the check had already caught were not planted again. The count of lies had looked healthy, because the CLI still got them. The earlier guess, that the lying node lacked receipts, was wrong.

The false alarm of seed 9211 was an undated duplicate whose dated holder had lapsed. A draft excused any lapsed transaction with a shared id. The oracle now excuses only a lapsed holder of the row's own duplicate, and seed 9211 passes.
The upgrade check expected a new payment to settle on a network of 0.1.0 without `--unpaid-before-upgrade`, which the manual has since required. It now passes that option for this one payment.

Two campaigns are new: `instant`, and `gateway` with a hub of its own. [The tool's manual](../tools/promise-check/README.md#instant-payments-and-returns) lists their promises, and CI runs a short one of each.
The oracles decrypt remittances with their own code.

## The hour

The campaigns ran on c7e01921, the first build with encryption and the gateway, from 00:01:43 to 01:03:17 UTC on 2027-01-10. They found no double payment and no false status.
**Directed cases found false statuses in the same hour, the last at 00:40, so no whole hour has passed without a finding.** No test made a program pay twice, but findings 9 and 13 would have led a bank to.

| Campaign | Runs | Size | Result |
|---|---|---|---|
| `campaign`, seeds 9401 to 9423 but multiples of 4 | 18 | 18,214 calls, 52,560 rows, 5,979 lookups, 6,448 lies, 363 node faults, 56 changes of the window, 32 key rotations | No violation |
| `instant`, the other seeds | 5 | 8,660 reports, 1,464 of them of returns; 2,213 calls from Python; 2,446 lies, 75 node faults, 20 changes | No violation |
| `upgrade` from each of the five releases, and through all of them | 6 | 13,960 old payments, 12,802 reruns with 245,106 rows | None paid again. Two false alarms, from the option above |
| `gateway` at ee306477, seeds 9501, 9503 and 9505 | 3 | 18,154 posted and 7,584 delivered transactions, 143 killed gateways, 45 node faults, 581 lies, 9 key rotations | No violation |
| `gateway --schemas` at three commits, seeds 1, 2 and 5 | 3 | 17,966 messages and statements | All valid, and no violation |

## Findings

Random campaigns found none of these. Each came from a directed case at the meeting of two features. All are fixed, and each reproduction passed afterwards.

| | Features | Finding |
|---|---|---|
| 6 | Returns, the upgrade and the id window | A payment of 0.5.0 could not be returned. `lookup` omitted a forgotten return as if there were none. A `reserve` dated before the horizon was not looked up |
| | Returns and a wider window | The reason was `unknown_original` instead of `original_too_old`. It looked cosmetic, but its author traced it to a divergence between a node that had crossed a boundary live and one that had restarted |
| 7 | Instant payments and added ids | Under an id that a resending had added, a settled payment was `reserved` or "not settled". The first fix missed the CLI |
| 8 | Statements and encryption | `statement` did not decrypt, and did not say so |
| 9 | The gateway and reused ids | An acceptance with the ids of two payments got `ACSC` beside the `TxId` that then timed out. One that quoted 6.00 and an old date settled a new payment of 777.00. A return selected the newer payment with a reused id |
| | The gateway and the horizon | pacs.028 said "not received" for a settled, forgotten payment. A recall with an added UETR got a false `NOOR`. No date was payable for up to two days after an upgrade |
| 10 | Key rotation and a long-lived client | An idle Python client encrypted its next payment to the replaced key, however much later. The bound is now 10 s |
| 11 | Whitespace and forwarding | `<Cd> INST</Cd>` was reserved and forwarded unchanged, so a hub would credit a payment that then timed out |
| 12 | Python and the upgrade | `find_payment` failed for every payment of an earlier release |
| 13 | The two settlement modes | A file that had settled between accounts got `RJCT` when the same bytes went to the gateway |

## After the last fix

At 63f0a15b, which has every fix, these ran from 01:03:51 to 01:10:26 without a violation. From the last finding to the end of testing, 30 minutes passed.

| Campaign | Size |
|---|---|
| `campaign`, seeds 9602 and 9604 | 12,395 rows, 1,522 lies, 36 node faults |
| `instant`, seed 9603 | 3,018 reports, 894 lies, 12 node faults |
| `gateway --schemas`, seed 9601 | 7,712 posted transactions, 53 killed gateways, 19 node faults, 10,212 valid messages |
| `upgrade` from 0.5.0, and through 0.1.0, 0.3.0 and 0.5.0 | 5,480 reruns with 102,079 rows |

## What held in directed cases

- The commands of `docs/gateway.md` work as they are written.
- Messages in UTF-16 and Latin-1, with prefixes, CDATA, envelopes and other versions settle. Six of eight public sample messages passed after their ids, amounts and agents were replaced; the other two were rightly refused.
- Input past the limits of size, count, nesting and rate, and a slow body, are refused. The limits of `buffer_mib`, connections and concurrent reads were not reached.
- Of 19 documents from a debtor's bank that contradicted the ledger, two were forwarded with padding (finding 11). Two with another total or date were forwarded too, with the ledger's amount. The others became `FF01` or the ledger's fields.
- A third bank's disk, diagnostic log and `vatrena log` had no name, account number or remittance. Only the name of a payee's ledger account is clear, also if it does not exist.
- After a rotation, a lost keyring, a new keyring, and races between two digest keys, no file paid again.
- Two networks made 608 attempts to return payments over 9 and 6 days, with changing windows, wiped disks and rebuilt indexes. No payment was returned twice, and all audits agreed.
- Daily camt.053 pages of 4,000 entries chained to the cent, also after a state transfer.

## Not tested

Gateways with a PKCS#11 token or behind a follower, a restore from the object store, a member that joins, lies about feeds or about `GetAccountMembers`, and any rate or latency.
The lying node substitutes only the answers to submissions and lookups. The `instant` and `gateway` campaigns do not move the clock, so the id window meets those features only in directed cases and in the owners' tests.
