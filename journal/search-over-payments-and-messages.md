# One search for second payments and false statuses

**Problem.** Six rules keep a payment from being made twice, and a status from being false. Each had tests of its own, but the search over messages ran on
a model of the log with one date. No test combined messages with midnights, an id window and denied lookups, and both bugs below need such a combination.

## Design

| Option | Verdict |
|---|---|
| Add messages to the search over rows in `tests/rule/search.rs` | It has one member, and no documents, follow-ups or reservations |
| Add an id window to the model of the log | The test would check its own copy of the ledger's rules |
| Real nodes and gateways | Seconds for each seed, where the rarer bug needs about 30,000 seeds |
| **Run the three banks of the search over messages on the real ledger** | Chosen |

`every_status_and_every_delivered_message_agrees_with_the_ledger` in `crates/payments/tests/rule/messages` runs 600 seeds of 70 steps, in 10 to 17 s on one
core of a loaded machine. The seeds alternate between windows of one day, two days and none. A step is a payment, a resending, an answer, a return, a recall,
a refusal, a status request, a move of a BIC or a midnight. The checks compute the window themselves, from the days on which the hubs have sent each id.

The first version passed although no follow-up ever settled: its receipts had no valid Merkle root. So the test requires each of 17 statuses to occur.

## Mutations

Each was made alone in the product, at c0584559.

| Rule | Mutation | First seed | Failing seeds | Violation |
|---|---|---|---|---|
| 1. A denial is unknown | `plan_follow_up` voids after a denial | 0 | 272 | Another rejection than without the denial; at seed 9, that of a valid message |
| | `find_payment` takes a denial for an absence | 0 | 225 | The same |
| 2. A message selects what it quotes | `compare_amounts` compares nothing | 18 | 47 | A payment with another amount is selected |
| | `list_reuse_markers` returns none | 8 | 102 | A request about a duplicate selects its holder |
| | `may_mean_holder` is false | 364 | 1 | A settled payment is `RJCT AM05` |
| 3. Delivered fields are the ledger's | `read_document` omits `write_transfer` | 0 | 584 | A forged field is delivered |
| 4. What is signed can be answered | `check_round_trip` accepts every id | 1 | 526 | The delivered ids do not select the payment |
| 5. Old entries do not change, and ids last as promised | `summarize_payment` drops a signed agent that has moved | 0 | 407 | A message changes with the directory |
| | `is_renewal` is false | 1 | 28 | A second payment within the window |
| | `find_lookup_horizon` forgets a resolution before its holder | 51 | 11 | A payment that has timed out is reserved |
| 6. Statuses are distinct, and one rule says what is due | `get_iso_status` reports a withheld row as rejected | 0 | 431 | `RJCT`, although a similar payment has settled |
| | `from_outcome` takes a reservation for a settlement | 1 | 229 | `ACSC` for a reserved payment |
| | `check_is_due` accepts tomorrow | 1 | 404 | A payment of tomorrow settles today |

## Findings

- [A status request about a settled payment got the rejection of its duplicate](bugs/bug-duplicate-rejects-settled-holder.md). Fixed.
- [One about a rejected duplicate got the status of its holder's resending](bugs/bug-resending-lends-its-date-to-duplicate.md). Fixed.
- [A duplicate got `RJCT AM05`, and its resending `ACSC`](bugs/bug-rejected-duplicate-settles-after-bic-move.md), in 1 of 60,000 seeds. Fixed later, and no longer exempt.

With the first two fixes, seeds 0 to 71,999 passed at c0584559, and the next 18,000 at 883d226e. `VATRENA_MESSAGE_SEEDS=START..END` selects seeds.

The checks once also allowed an id to outlive its reuse markers, which [hid a bug](bugs/bug-reuse-marker-expires-before-renewed-id.md). They still permit two results that they first reported:

- A false denial can hide one of two payments that a status request fits, and the request then gets the other's status. A denial is also the true answer for
  an equal id between two other banks, so treating it as an ambiguity would keep ordinary requests pending. A follow-up has no such exemption. The gateway accepts a denial only from a quorum, so this needs more than f liars.
- A request that quotes a moved debtor agent without its former bank, against the manual, can select the new owner's payment if that has every quoted field.

## What the search does not cover

The ledger, the parsers, the selection, the statuses and the delivered messages are the product's. The node's index, and the order of the calls in the gateway
and the sender, are the test's own, since those do IO. So it cannot find a fault in them, in the commands' exit codes, or in Python. A lookup fails only by a
denial; errors and lying nodes are in `no_mix_of_failures_reports_a_readable_payment_as_absent_or_foreign` of `vatrena-client`. Changes of the window and upgrades are in the search over rows.
