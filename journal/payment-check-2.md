# A second independent attempt, and the first test of instant payments

## The problem

The [first attempt](payment-check.md) found 14 faults, and left lying nodes, `--last-legacy-date` and its own oracle untested. Another model, which wrote no product code, tested those. All verdicts are model-labelled.

## Payments with ids

The attempt ran from 17:50 to 18:50 UTC on 2027-01-09, on a release build of 2f6e4e43, on a shared machine. **It found a false status and a double payment in its first 20 minutes, so no hour has yet passed without one.**

| Test | Size | Result |
|---|---|---|
| `payment_check campaign`, seeds 9101 to 9112, and 9201 to 9216 with a lying node | 46,166 calls, 171,623 rows, 15,383 lookups, 504 node faults, 4,342 lies | No double payment or false status. One false alarm |
| `payment_check upgrade` from all five releases, five of six networks with `--last-legacy-date` | 6 networks | No violation. It never passes `--unpaid-before-upgrade` |
| Reruns after an upgrade, with missing, malformed and future creation times | 58 files on each of 6 networks | Finding 2 |
| Lookups at a lying node | 15 by each client | Finding 1 |
| Paid files, saved again in other notations or edited | 155 variants | None paid again |

| | Finding | State |
|---|---|---|
| 1 | One lying node made Python's `find_payment` return a duplicate's receipt for a settled id | Fixed in c784869a |
| 2 | A pacs.008 that 0.2.0 paid under only an `InstrId` and an `EndToEndId` paid again, if its `CreDtTm` was in the future or unparsable | Fixed in 93be1f25 |

The rewritten Python tests had gaps: three of six mutations of the client passed all 455. `clients/python/tests/test_answers.py` now fails with those three.

### What the campaign misses

It reported three of six faults that were planted in the Python client: a similar payment reported as rejected, and a settlement without a comparison of the content or of the period.
In two runs each, it missed an ignored missing holder, a rejection from before the horizon, and an unchecked relation between the receipts of an answer. It also missed finding 1.
A run without a violation is therefore weak evidence about rare answers. The guess that the lying node only lacked receipts was wrong: with all receipts of the log, it exposed none of the three.

The false alarm is in seed 9211, and was [repaired later](payment-check-3.md). An undated row with a final status is withheld once a later window has dropped its dated holder. The manual allows that.

## Instant payments

These results are from 68c7f126, a commit outside the main branch, with the CLI on four validators.

| | Finding | State |
|---|---|---|
| 3 | `pay` reported "rejected, needs new ids" for the id and transfer of a settled instant payment | Its author reports a fix, which was not retested |
| 4 | The stored results of a block omitted its resolutions. `audit` failed, no node could prove a statement after faults, and a validator with an empty disk did not catch up | Open in that commit. The certifier must pass `get_batches_and_groups` to `write_record`; with that line, all three symptoms end |
| 5 | `log` omits resolutions; `feed` hides `reserved` entries from the payee by default; `statement --include-rejected` lists them; a payment with a remittance of 65,200 bytes cannot be returned | Open in that commit |

Blocks, the largest payment, credits to a suspended member, its redemption and the references of `issue` behaved as specified in one directed run.
Confidential payloads and the gateway did not exist. Instant payments were not combined with the id window, followers, lying nodes, restores or an upgrade, and nothing was timed on large inputs.
