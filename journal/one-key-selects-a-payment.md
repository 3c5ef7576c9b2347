# One key selects a payment

**Problem.** A pacs.002, pacs.004, camt.056, camt.029 or pacs.028 names its payment by ids that are unique only within one bank and one id window.
Release 0.7.0 [searched](messages-about-payments.md) for it: over every member that the agents could name, over two readings of a short form, and over two kinds of reuse marker.
Each of about 30 bug records added a case, and six expected failures remained. One of them paid the wrong bank.

The false assumption was that a lookup can rule a candidate out. The other candidate may be lost, forgotten, or unreadable for this bank, and the ledger looks the same in each case.

**Choice.** The key is the sender and the id, and it follows from the message alone (`agent/key.rs`). A message that leaves a choice is not looked up. It gets `PDNG` with the missing field, and uses no id.
Every other field can only refuse. From protocol version 4 on, a directory only appends routing ids, so no further BIC becomes ambiguous, and an answer needs no read of the directory.

The order of reads and transactions moved from the gateway into `agent/exchange.rs`, behind a trait. The tests used to have a copy of that order, and now run the real one.

## A BIC that has moved

A bank that has taken over a BIC should not need a second id for ever.

| When a moved BIC names its present owner | Histories of 300 with a wrong selection | Verdict |
|---|---|---|
| Beside a UETR, which was the plan | 3 | Two banks can use one UETR, as when a bank resends through a new sponsor. Release 0.7.0 had fixed that case |
| After a lookup has ruled out each former owner | | That is the search, and a forgotten id defeats it |
| Never | | Safe, but every other bank's hub would have to name the member for good |
| Beside a date from the day of the activation on | 1 | A payment may be dated ahead of its block |
| **Beside a date from the third day after the activation on** | 0 | Chosen. No payment from before the activation has such a date |

The same rule closes most moves from before version 3, which the ledger has not recorded. On such a network, an id that the genesis file does not give to its owner needs a date after the activation of version 3.

## Wrong guesses

- **`PDNG` with `NOOR` is not harmless.** A request with a UETR, another bank's `InstdAgt` and no `DbtrAgt` means the own payment. The first version answered "not received" although an incoming payment with that UETR had settled. The reason is now `NARR`, which names `DbtrAgt`.
- **`TM01` for every holder before the horizon was too strict.** A hub that resends under a UETR with a later date lost the status that 0.7.0 gave it. A second payment with a date in the window has left a marker that is still in force, so such a request is safe.
- **A `seq:` id names its payer, but not its direction.** The first version needed no agent for it, and a bank's request about a lost onward payment got the status of the credit.
- **Not every quoted date is the payment's.** A request about a return has the date of the return, and the agents of its payment. The first version let that date vouch for a moved BIC, which 1 of 21,000 histories found.
- **`RtrChain/CdtrAgt` was only a fallback for the sender.** A return whose chain named one bank and whose `InstdAgt` another paid the second. It now counts as one more id of the receiver. An independent test found that, since the model's messages never contradict themselves.
- **Delivering a literal short form as it is** would let a return select the longer id. It now moves to a `SplmtryData`, and the customer data stays.

## The model test

`crates/gateway/tests/scheme/model` replaces three searches: an exhaustive one over two transactions, a seeded one on the ledger, and one over denied lookups.
It runs 300 histories of 140 steps in about 20 s. They use the real ledger and a replaying copy of it, real encryption, certified blocks, the client's verification of feed pages, and the gateway's decisions.
The node's index, its scopes and the sender's retries are modelled.

Its oracle for selection knows no rule of the gateway. Each message quotes a random part of one payment, and its result must be pending or true of that payment.
A complete quotation must select it, so a gateway that always answers `PDNG` fails.

Ten defects of the harness run in CI, and each violates its own invariant within 30 seeds. These rules were also removed from the source, one at a time:

| Removed rule | Failed histories of 300 |
|---|---|
| A request that names this bank as the receiver needs the sender | 33 |
| A date under an id window | 20 |
| A follow-up first looks up its own id | 20, and 0 before the model required a resending to keep its status |
| A request to another bank needs the sender | 8 |
| `TM01` for a holder before the horizon | 1 |
| A date for an id that may have moved before version 3 | 1 |
| `NARR` instead of `NOOR` | 0, since the model takes such a request to mean the own payment. An example has it |

Seeds 3,000 to 11,999 had no violation, and with streams neither had 40,000 to 48,999.

An early version of the model ran on the selection of 0.7.0. In 10 of 300 histories, a message selected another bank's transaction. Of the other 60 failures, about 9 were faults of the oracle, and that run was not repeated with the final one.

`each_message_affects_and_reports_its_own_payment_or_nothing` does the same through three real gateways, across a move and the activation. With 100,800 payments, of which 86,496 were sent,
none of 58,998 answers, 98,804 status requests and 28,877 returns had a wrong result. Each omitted a quarter of its fields at random, so about half were pending. That was one run of a debug build, in 547 s.

## Costs

- After `AM05`, no quotation selects the first payment for its sender, unless it has a UETR of its own. A resending shows its status, and `vatrena payment recall` recalls it.
- Each return, recall and refusal takes one more lookup, of its own id.
- A pacs.028 with a moved `DbtrAgt` needs the member name, even if its other agents leave one sender.

## What stays open

- A BIC that left the member of the genesis file and returned to it, both before version 3, shows no move. Distrusting every id of such a network would stop the undated answers of all its hubs.
- A request with only a reused id, whose second payment [never reached a gateway](limits-of-selection.md).
- A pacs.028 without any agent means the own payment by definition. If a hub sends one about an incoming payment with the same id, it gets the wrong status.
