# The three results of a lookup

A lookup is found, proven absent at a current height, or unknown. In 0.6.0, a denial, a failed read and an outdated copy each stood in for an absence somewhere, and a `Void` or an encryption made that final. No option below was timed; the choices rest on what each can get wrong.

## A denied original

The creditor's bank may read the payments to it, but no absence of the debtor's bank's ids. So a return of an unknown payment gets only denials.

| Option | Verdict |
|---|---|
| Make each denial trustworthy, and keep `RJCT NOOR` | Three cases reached that line in three ways. It also fails beside nodes of 0.6.0, and with one listed follower, whose denial is a quorum |
| Let validators sign "no payment to this member has the id" | A new assertion between nodes, and unavailable until the activation |
| **Never void on a denial** | Chosen. The hub gets `PDNG`, and can correct the message under the same id |

Denials were made trustworthy as well, since a false `PDNG` still keeps a hub from resending. They are repeated at the current height, the two kinds have separate quorums, and a node that may have missed a payment answers `UNAVAILABLE`. Counting a mixed quorum as "invalid credential" was rejected: one liar could then turn every expected denial into an error.

`UNAVAILABLE` only for a failed read would show which ids are used during an outage of the store. So the node gives it in place of every denial while the store is down.

Three conclusions from a denial remain. Each rests on a quorum at a current height, about an account, whose lookup cannot fail or change:

- The gateway's snapshot omits a settlement account that the bank does not have.
- `pay-file` rejects a row whose payer is not an account of the credential's own member.
- A client of a suspended member's customer probes for that customer's member.

A payment that is dated before a confirmed horizon is withheld also if its ids are outside the scope. There the horizon is the proof, and the denial only keeps the status from being better.

## An outdated directory

| Option | Verdict |
|---|---|
| Read before every message | Adds a proof of the head and of an account to each payment |
| **Read before anything but a valid payment or a known answer** | Chosen. The ledger checks a valid payment again |

That leaves a BIC that has moved: the payment looks valid, and the ledger rejects it. It is closed like the revocation of a credential, by a bound on the snapshot's age for which the command waits.

## An absent payee

An absence at the current height still leaves the time until the execution, which a long file or a deadline makes minutes.

| Option | Verdict |
|---|---|
| Send a `Void` in place of the payment | A payment with a sequence has none, and `sign_operation` would return another operation |
| The ledger checks the payee's slot against its member's key | It would need every key that the member has had |
| **The ledger rejects one key in both slots between two members** | Chosen. It needs no key, and such an envelope says exactly "no payee was found" |

## Abandoned receipts

A verifier without the decision of a recovery has the same inputs as if there had been none: the genesis file and a validly signed receipt. So has one with the decision, for a fork below the agreed block that no report had. Any offline rule that refuses those receipts refuses valid ones too. Only a list of every kept block's hash would close the second case, and it grows with the log. Online, the recovered network answers no client without the decision. `test_verifier_without_the_decision_refuses_an_abandoned_receipt` is the expected failure.
