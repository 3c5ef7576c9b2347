# A fourth independent attempt: what a message quotes, tokens, restores and a member that joins

## The problem

No [earlier attempt](payment-check-3.md) had passed an hour without a finding, and none had covered a PKCS#11 token, a restore or a member that joins. A model that wrote no product code tested those, and all verdicts are model-labelled.
It ran from 02:31 UTC on 2027-01-10, with four validators on loopback, on a shared machine whose load average was often above 100. Commits b2be7f38, 703b64e0 and c566a579 were release builds, and the others used the `dev` profile.

**No program paid twice. Directed cases found false statuses until 03:54, all in the gateway. The test ended at 04:39, minutes after the last fix, so no full hour has passed without one.**

## Findings

| | Time | Finding | Fix |
|---|---|---|---|
| 1 | 02:31 | A pacs.028 about a rejected payment got `ACSC` of another one with its `TxId`, although it quoted another `EndToEndId`, date and creditor agent. A camt.056 recalled that other payment. A pacs.002 that acknowledged a return accepted an unrelated instant payment with the same number. An `InstrId` selected a payment by its `TxId`, and an unknown debtor agent selected the bank's own | dcea5aeb |
| 2 | 02:31 | With an id window, the same bytes of a settled pacs.004 got `RJCT` once its original's `TxId` was used again | dcea5aeb |
| 3 | 02:47 | The same without a window, after a BIC had moved to another member. Earlier messages also lost their customers' data in the inbox | 2fdc2da3 |
| 4 | 03:10 | Finding 1 for the status of a return, and for a quoted `InstrId` | ee4a7aeb |
| 5 | 03:35 | Finding 1 if the holder had no `EndToEndId` or creditor agent, as a customer's `pay --reference`, or if its payload was unreadable | 703b64e0 |
| 6 | 03:54 | Finding 1 if the holder had no date | 47e551f4; c566a579 for a payment to the bank's own account |
| 7 | 03:37 | After a lost keyring, a gateway with a valid new credential exited at its start | 47e551f4 |
| 8 | 02:41 | The status page said "1 more may fail" on the only validator with disk space. It also does so for about 15 s after bulk traffic is silently dropped | 098b5a16; the delay is only documented |
| 9 | 02:43 | `€12, 50` was paid in part, in a CSV row that omits a field | ee4a7aeb |
| 10 | 04:18 | While a bank joined, two instances gave one payment `RJCT` with `AM04` and with `AM05`. A gateway whose directory lacks the creditor agent cannot compare the content | [Open](../docs/known-issues.md) |

Each reproduction passed after its fix. Only finding 10 came from a campaign; the others came from reading the source for assumptions.

Findings 1, 4, 5 and 6 have one cause: the gateway reported the holder of an id unless a field was known to differ. Each fix added the fields of the last report, and each restarted the hour.
My first report should have listed every field that a message can quote, each as different, absent and unreadable. A request that quotes only a reused id gets the status of its holder.

## The check

| Planted in the Rust programs at f8895e9d | Reported by | As |
|---|---|---|
| The ledger executes one duplicate in 16 | `campaign` | P6 |
| A similar payment is rejected; a missing holder is ignored | `campaign` | `true RJCT`; `proven RJCT` |
| The content is not compared; the period is not compared | `campaign` | `true ACSC` |
| An answer without an effect is reported as effective | `gateway` | `one status` |
| The ledger allows a second return | `gateway`, `instant` | `return`, `one return` |

Each of the eight runs reported its fault. Yet the campaigns had passed with findings 1 to 6, since no hub asked about a conflicting payment, and no gateway saw a later day.
`gateway` now asks, and fails on b2be7f38. The new `resending` fails on b2be7f38 and on 2fdc2da3. Neither sends the cases of findings 5 and 6.

| Campaign | From b2be7f38 to 703b64e0, no violation | At 47e551f4, 04:13 to 04:37 |
|---|---|---|
| `campaign` | 15 runs: 38,588 rows, 4,950 lies, 318 node faults, 29 restores | Seeds 10133, 10135, 10138 and 10201: 13,060 rows, 1,362 valid reports, no violation |
| `gateway` | 10 runs: 64,660 transactions, 364 killed gateways, 27 restores, 7 admitted members, 79,392 valid messages | Seed 10203, and 10131 and 10136 with `--token --stores --admit-member`: 26,578 transactions, 32,368 valid messages, finding 10 in seed 10131 |
| `instant` | 8 runs: 3,934 lies, 125 node faults, 24 restores | Seeds 10134, 10139 and 10202: 1,844 lies, no violation |
| `resending` | 7 runs: 15,565 answers, 14 exchanges of BICs | Seeds 10132 and 10137: 5,682 valid answers, no violation |
| `upgrade`, from each release | 11 networks: 20,227 reruns with 347,846 rows | 5 networks: 9,469 reruns with 175,444 rows, no violation |

On c566a579, from 04:37 to 04:39, the reproductions of findings 1 to 7 passed, and so did the full disks of finding 8. `gateway` with seed 10204 and four phases had 5,358 valid messages and no violation.
Two further runs of `campaign` ended without a verdict, because a copy of the checker lacked a file.

## What held in directed cases

- Each member was restored twice, once from a copy of its store that predated the payments, and at once got the same files and messages again. Nothing was paid again, and the four audits agreed.
- The Rust sender's example raced with the CLI, cancellations and other amounts for 300 references, while clients and validators were killed. All statuses and the balance agreed in three runs.
- The gateway campaign passed across key rotations, freezes and suspensions. It also passed across midnight with a window of one day, once the `PDNG` answers for dates before the horizon were excluded.
- 147 variants of two paid CSV files, and 20 of a pacs.008, paid nothing again. Neither did clients whose clocks were three days off, or that knew no change.
- A gateway refuses a configuration with followers. While its token is missing it answers 503, and it had not recovered 8 s after the token's return.
- 42 statements of local days in six time zones, across changes of the clocks, had the right entries and balances.
- A gateway carried 7,000 to 13,000 payments a second after resets of all its connections and kills of all validators, and 7,800 before.
- The commands of the pages on the launch, the gateway and upgrades worked as written, as did the README's demo from a fresh clone of 608835a3. The reader had seen the source, so that is weak evidence about a newcomer.

## Not tested

Lies about feeds or about `GetAccountMembers`, resendings after a recovery, an S3 store, a hardware token, and networks of more than four members.
