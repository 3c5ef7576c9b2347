# Keeping an id for a whole window after its last sending

**Problem.** The manual promises that an id lasts W days after its last sending. Two cases paid twice inside that time. A node answered an unchanged
resending from the log, so the ledger never saw it. And the activation of version 2 moved the horizon two days ahead, which ended claims early.

## Resendings

| Option | Verdict |
|---|---|
| Promise only W days after the first sending | A weaker promise |
| Keep every claim for 2W + 1 days, since its date is accepted for W | No message is needed, and no node can omit it. But it is a new rule, so version 2 stays unfixed; an id can no longer be reused after W days, as the manual allows; and execution searches twice as many ids |
| Order every resending | Each retry is stored, and a rerun doubles the log |
| **Order a resending if it makes an id last longer** | Chosen. It stores at most one duplicate of a payment a day, and needs no new rule |

A renewal counts toward the quota of duplicates. Beyond that quota it is refused as overload, so a large rerun slows down. Other duplicates then count as
expected failures, which would have ended a rerun with `not_sent`.

A network without a window orders no renewal, so the default network stores no rerun.

Below `min_free_disk_mib`, a renewal is refused, so a rerun on a later day is unknown where 0.6.0 reported it as settled. Answering from the log would report a
sending that has renewed nothing, which is the first bug again, and would keep the client from a validator with space. Storing it would let reruns fill the reserve.
Lookups and dry runs still give the status.

## Proving the renewal

The client got the first receipt either way, so it could not tell whether a node had ordered the renewal. A Byzantine validator could omit it, and no validator
could order signed bytes that had expired. The id then lasted W days after the previous sending.

| Option | Verdict |
|---|---|
| Keep every claim for 2W + 1 days in version 3 | It covers every trigger, but a sender could no longer reuse an id after W days |
| Always ask f + 1 validators | Multiplies the load of each later rerun by 32 on 64 validators |
| Take today's commit as the proof | A second rerun on one day has none, and Python verifies no commits |
| Send a `Void` under today's date | Doubles what a rerun stores, and stored bytes come without a key |
| **The answer has the renewal's receipt, and one without it counts only from f + 1 validators** | Chosen. The receipt has a field of its own, which clients of 0.6.0 ignore |

Clients ask for it only under version 3, since validators of 0.6.0 order no renewal. The quorum remains for what no validator can renew: bytes that a replaced key has signed,
an expired `Void`, and a client whose date is ahead of the network's.

In version 3, an expired transaction with an earlier date is a duplicate if all of its ids are used. It uses no further id, and moves nothing.
The first rule also required that it make an id last longer. The reference model failed that at seed 82, since a change renews claims without rewriting their dates.
Outcomes now depend only on whether a claim exists.

**Cost.** Each answer to a resending of a later day has a second receipt; the time was not measured. A Byzantine validator, or a client under `anonymous_access`, can
[renew the ids](bugs/bug-other-bank-renews-id-with-expired-bytes.md) of a payment until its date leaves the window. A sender that reuses such an id within 2W days then gets `AM05`, which moves no money.

## Resendings that are only looked up

Release 0.7.0 renewed ids only as a side effect of sending the payment itself. An independent test found a row that `pay-file` looked up instead, because it had been deferred.
It was reported as settled on day 3, and paid again on day 4. A search for every lookup inside a sending found six more such paths:

- a row that has become invalid, or whose key is on another machine;
- a payment that is dated before the horizon, in the commands, the gateway and both libraries;
- the binding and the markers of a batch with such a date;
- a deferred single payment;
- a return or a recall whose original can no longer be selected;
- a UUID that protocol version 2 refuses in another encoding.

| Option | Verdict |
|---|---|
| Report no final status from a lookup on a later day | Safe, but every such rerun would end as unknown |
| Let a lookup with the payer's key renew the ids | A read would change the ledger, which needs a new rule of execution |
| **Send a `Void` with the ids before reporting** | Chosen. `Payment::plan_renewal` decides, and `Sender::renew_ids` sends it. Without a key, the first option applies |

The `Void` has the payment's own date while that is accepted, so that a lookup still resolves it to the first outcome. Otherwise it has today's date, and
a lookup shows the ids as withheld once the earlier receipts have left the window. The rule also replaced the special case of `send_with_deadline`.
A payment that is withheld because of its date renews nothing, since its ids may be unused or another payment's.

The first version of this rule left one exception: an answer that f + 1 validators gave without a renewal, since a client could not tell a replaced key from a difference
of clocks at midnight. It was thought to concern only stored bytes. An independent test paid twice through it within an hour, with a second machine that still had the old key file.
The client now reads the head after such answers. It accepts them only if the network's date is still that of the claim, and otherwise the status is unknown.

## The start of a window

Before a window exists, no resending is recorded. So in version 3, a change that adopts a window or ends version 1 renews every claim in force. The index
is not rewritten: the rules keep the earlier horizon for claims until the horizon for dates has passed the day of the change.

- The first idea was to expire claims by the minimum of the horizon and the block's day. It fixes only the activation. It is also unsafe for a network that
  activates version 3 within two days of version 2: its horizon would move back, over entries that some nodes have already dropped.
- Going from version 2 to 3 with a window renews nothing. It would cover the resendings that 0.6.0 answered, but would reject the ids of a sender that
  reuses them after W days.
- The fix needs the activation itself to be under version 3. So validators declare only the latest version, and a network under version 1 skips version 2.

**Cost.** After a window is adopted, the index keeps the earlier ids for 2W + 1 days instead of W + 1.
