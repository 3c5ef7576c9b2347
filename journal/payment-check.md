# An independent attempt to get a double payment or a false status

## The problem

The ledger's rule for payment ids replaced five rounds of fixes in the clients. Its authors searched it with property tests, which call the real rule
but not the real programs, files, credentials or earlier releases. A model that wrote none of that code tested those, and all verdicts here are model-labelled.

## The oracle

| Option | Verdict |
|---|---|
| Compute each expected status with the manual's table | Not built. It repeats the client, so a wrong table passes, and races make the expected value ambiguous |
| Compare balances only | Used for the directed tests. It cannot attribute a false status among concurrent calls |
| **State what each status promises, and compare that with the verified log** | Chosen for `payment_check campaign`. The replay of `promise_check`, written from the manual, also checks every outcome and mask |

[The tool's README](../tools/promise-check/README.md#payments-with-ids) lists the promises. The directed tests came from reading the clients' source for assumptions.

## What was run

The attempt ran from 15:34 to 16:57 UTC on 2027-01-09, on debug builds of successive commits, with the load average between 29 and 173. No timing was judged.

| Test | Size | Result |
|---|---|---|
| `payment_check campaign`, before the fix of finding 11 | 24 runs, 34,664 calls, 129,055 rows, 11,467 lookups, 590 node faults, 88 changes of the window | No double payment. Four runs had finding 10 or 11, and three a false alarm |
| The same, after it | 6 runs, 7,494 calls, 27,979 rows, 2,493 lookups, 134 node faults, 24 changes of the window | No violation |
| `payment_check upgrade`, from all five releases, with and without retention | 22 networks, 24,556 old payments, 33,562 reruns and resendings | No violation. The first 13 had the weaker resendings that are described below |
| `promise_check campaign` | 6 scenarios, 65 faults, 8,388 lies, 4,177 duplicates | No violation |
| Four concurrent versions of one message of 30,000 transactions, while all validators are killed | 21,799 settled and 8,201 voided | The balance agrees, and no final status changed |
| Three racing edits of one batch, with killed runs | 12 batches | Exactly one version paid each time |
| The Rust library: a payment, its cancellation and a copy with a deadline race, while a validator is killed | 3,000 payments, of which 1,781 settled | All callers and the balance agree |
| Generated sequences from a state file that is restored before each call | 204 payments, with three kinds of credential | Each paid once |
| Unquoted amounts in CSV rows that omit a field | 1,197 spellings | Finding 1 |
| Statements that are cut at each payment's time | 162 cuts | No entry repeated or omitted |
| A PKCS#11 module that closes sessions, logs out, finalizes or fails | 8 faults, 200 rows each | No row paid twice |

## Findings

| | Finding | Found by | State |
|---|---|---|---|
| 1 | `17,234.50 Euro`, `17,234.-` and `1,72345E+04` were paid in part | Directed | Fixed |
| 2 | `statement --out` replaced a key file; `--report DIRECTORY/` failed after paying; an invalid `TZ` gave the day in UTC | Directed | Fixed |
| 3 | A new follower could not start | The campaign's set-up | Fixed |
| 4 | Next month's undated payroll under the same batch id was `settled`, and unpaid | Directed | Fixed |
| 5 | A paid message got `RJCT` after its debtor agent's BIC left the directory | Directed | Fixed |
| 6 | A file paid twice, once with `--id-fields instr_id` and once without | Directed | Fixed |
| 7 | Two batches of one date shared a row number, and the second was `settled` | Directed | Fixed |
| 8 | An undated UUID reference of 0.5.0 paid again as a UETR | Directed | Fixed |
| 9 | No pacs.008 was payable for two days after the activation | Directed | Fixed |
| 10 | `RJCT` became withheld, because a node did not find the own receipt of a duplicate | `promise_check`, then the campaign | Fixed |
| 11 | `RJCT` became withheld, because the index had dropped the holder | The campaign | Fixed |
| 12 | Finding 4, if 0.5.0 paid the first month | Directed | Fixed |
| 13 | A paid transaction got `RJCT` when it was resent after the window with a malformed date | Directed | Fixed |
| 14 | A future-dated message that 0.1.0 paid pays again under a new `MsgId` | Directed | Open, and in the changelog: that release recorded no id |

Five smaller ones were fixed later, each by removing an assumption:

| Finding | False assumption |
|---|---|
| `1217,234.50`, `17, 234.50` and `17,234.5678` were paid in part, in a row that omits a field | A text that the amount parser refuses was not meant as one amount |
| A paid `TxId` with an invisible character and a new UETR got `RJCT` | The legible ids of a transaction are all of its ids |
| An undated file with sequences was `settled` under any `--business-date` | An equal file is of the same period. The stated date is now recorded |
| `--report` on a Unix socket failed only after paying | Whatever has write permission can be opened |
| `Sender::look_up_payment` missed the newest block | Its caller has proven the head |

SIGHUP still leaves a PKCS#11 session open. Neither client recovers from a module that fails until it is finalized, and Python not from one that was finalized.

## Wrong guesses

- **That random histories would find the double payments.** They found none. Each one was outside the rule, in what decides a row's ids: an option, a title, a directory or an earlier release.
- **That one corpus could serve both reruns and resendings.** The upgrade check passed on a build that had finding 8, because the unchanged rerun came first and claimed every id.
  With separate rows for the resendings, it fails on that build.
- **That a later duplicate is as good an own receipt as the first.** I relaxed that check when honest validators failed it. The difference was finding 10, and the check is strict again.
- The oracle raised three kinds of false alarm. A lookup by an added id rightly returns the payment, an undated row is rightly withheld in another file, and a late approval is rightly `invalid_change`.

## What the documents lacked

The checker needed the order of the ledger's checks, the encoding of a change of the window, and where skipping sequences stops. All three are now in `ledger.md` and `formats.md`.
Read as a bank's engineer would, `payment-ids.md` did not say that a correction must wait for a rejection, that `pay` exits with 4 for a withheld payment, how to resolve one, that a rejection uses the UETR,
or that a new `CreDtTm` is a new business date. It now does.

## Not tested

No node lied about holders to the CLI or the libraries; only the authors' property tests cover that. The replay omits protocol version 1, so the upgrade check trusts `vatrena log` and `vatrena audit`.
Suspended members and archived logs were not combined with resendings.
