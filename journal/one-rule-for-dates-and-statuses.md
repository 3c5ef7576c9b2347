# One rule for dates and for statuses

## The problem

The gateway, `pay`, `pay-file`, `feed` and Python each decided when a payment was due, whether a holder was the same payment, and what a status was called.
Independent tests of 0.6.0 got second payments, early payments and false final statuses from the differences. Each has a record in [bugs/](bugs/README.md).

## Due dates

A future date must move no money, and must not hide a payment that a machine in a later zone has made.

| Option | Verdict |
|---|---|
| Refuse it in the parser, as 0.6.0 did | No id is looked up, and paths without a parser have no check |
| Let the ledger refuse tomorrow | It knows no zone, and a bank east of Greenwich needs tomorrow's date for up to 14 hours |
| Reject the row with a `Void` | That uses ids which the unchanged row needs tomorrow |
| In the libraries, accept any date that has begun in some zone | Needs no setting, but pays tomorrow's date from 10:00 UTC on |
| **Look the payment up, and refuse it unless it has an outcome** | Chosen |

`compute_last_due_date` and `check_is_due` are the rule. A failed check is a *deferral*: a refusal that is never sent as a `Void`. A file is refused unless one of its
deferred rows has an outcome of its own. Otherwise it gets its report, so an interrupted run shows what it paid. Three other causes that depend on the run, and not on the row, use the same
mechanism: an instant payment without `--settle-between agents`, and the two below. Python and the commands that fund an account send such a transaction if its id is used, since it then moves nothing.

The day of `CreDtTm` is the sender's own, but whether it is due depends on its instant. Comparing the day would have refused every message in UTC during an American evening.
`pay-file` still takes a horizon after today only from `--business-date`, since a date in a file does not show that the sender wants it paid early.

## Statuses

The table stays in `payments` and in Python's `status.py`. The shared vectors had only plain payments without details; on 23 added pairs, the Python of 0.6.0 differed
from the present table in 12. They now also cover lookups and cancellations.

`pay --json` keeps the `status` `unknown` with the `reason` `withheld`, which programs of 0.6.0 read. The report of a file had no such field for its exit code and its counts, so it gained a status.

Python raises `ExpiredError` if the payer's own cancellation holds only one of two ids, where `pay` reports `id_used`. A first version aligned the two, and failed the tests that require the former. Both are
final rejections, so only the message changed: it names the cancelled id.

## What 0.6.0 had lost

| Lost | Options | Choice |
|---|---|---|
| Rows that gain ids and lose their batch id are not paid again | 0.5.0 marked the payer, and then withheld each of its files with ids and no batch id, although those are new payments. A marker for each row doubles the transactions. A second id that is derived from the row makes next month's equal row a duplicate | One marker for the whole file. A file whose rows change too shares nothing with the first, and is new |
| An `InstrId` of 0.4.0 or 0.5.0 under a new date | The ledger cannot probe the old reservation without deriving a file's ids in execution | Files and the gateway read it |
| A repetition may omit details | For rows too, it would settle a row whose remittance was deleted, against the rule for edits | Only single payments |
| Python's final `IdUsedError` | 0.5.0 raised it if the credential could not read the holder | Not restored. An unreadable holder may be this payment, as one between the agents of the same message is, and a lying node can omit any holder. A readable, different holder is still a final `ID_USED` |

The other ways to pay again leave no shared id: no key, all ids replaced, a new batch id, another bank, a new date after the window, or a false `--unpaid-before-upgrade`.
The bytes of each are those of a legitimate new payment, such as next month's equal salary, so no rule can refuse one and pay the other.

## Generated sequences

Two copies of a state file can [draw the same sequence](generated-sequences.md).

| Option | Verdict |
|---|---|
| Sign a random UETR instead | Exact, but programs of 0.6.0 retry with the printed sequence, and a network with a window would need a date |
| Longer steps | 32 bits give one in four billion, and a run then leaves the 15 digits after about 400,000 payments |
| Store the nonce, and distrust every other | A retry from a second machine would then make the first one withhold a settled payment, which is far more frequent |
| **Mark first attempts in the nonce, and store one's own** | Chosen. It is exact for a retry on the same machine, and changes nothing for any other |

Only the chosen options were built; the verdicts on the others are argument.
