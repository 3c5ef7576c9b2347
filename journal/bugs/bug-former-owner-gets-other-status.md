# The former owner of a BIC got the status of the new owner's payment

**Found by** a model that wrote none of the code, in a test of [the former owners of an id](bug-moved-bic-selects-unsigned-payment.md).

[One rule](bug-status-request-fits-several-senders.md) has since replaced the fixes below.

**Symptom.** A bank's payment to a second bank was rejected. Its `DbtrAgt` moved to the second bank, which paid the first with the same `TxId` and date. The first bank's pacs.028 about its own payment, with the second as `InstdAgt`, got `ACSC`.

**Cause.** The gateway took the direction of the payment from today's directory. Since the `DbtrAgt` was no longer the bank's own, it took `InstdAgt` for the debtor's bank, and skipped the former owners. But the `InstdAgt` of a pacs.028 is the other bank in either direction.

The same assumption had further triggers: the bank's own payment had never arrived, the new owner asked about such a payment, or the request was about a return and its `CdtrAgt` had moved.

**Fix.** An id that the bank may have had counts as its own, so `InstdAgt` rules out no former owner. If the sender's agent has moved to or from the bank, a status request selects another bank's transaction only if the receiver's agent or the debtor's member name shows the direction. Otherwise it gets `PDNG`.

The other messages do not have the mistake, by a reading of the code. Only the creditor's bank sends a pacs.002, pacs.004 or camt.029, and a camt.056 looks up only the bank's own ids.

**Tests.** `a_status_request_with_a_moved_own_bic_selects_no_incoming_payment` and `a_status_request_with_a_moved_own_bic_selects_no_incoming_return` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** A bank that has had a BIC must also quote `CdtrAgt` to ask about a payment that it has received from that BIC.

## The same with the receiver's agent

**Found by** another model, in a test of that fix.

**Symptom.** A pacs.028 about the bank's own payment, which had never arrived, quoted only a `CdtrAgt` that had since moved from the `InstdAgt` to the bank. It got `ACSC`, the status of an incoming payment with the same `TxId`. So did a request about a return that quoted only `DbtrAgt`. Release 0.6.0 answered `PDNG`.

**Cause.** Any quoted agent counted as a proof of the direction, and the first fix made an exception only for a moved sender.

**Fix.** One rule replaces the exceptions. A status request selects an incoming transaction only if `proves_own_side` shows that the bank is the receiver: the sender's ids were never the bank's, a receiver's id was only ever the bank's, or the debtor's member name shows it. The bank's own transaction no longer ends the search on a moved receiver alone either.

**Tests.** `a_status_request_with_only_a_moved_creditor_agent_selects_no_incoming_payment` and `a_status_request_with_only_a_moved_debtor_agent_selects_no_incoming_return`, in the same file.

**Limit.** The proof depends on the record of former owners. For a move before protocol version 3, that has only the ids of the genesis file.

## A head office's BIC, and a member name

A model's test of that rule found two more false statuses. Where two banks list branches of one BIC, a pacs.028 about an unsent payment that quoted the head office as `DbtrAgt` got an incoming payment's `ACSC`: `iter_all_owners` omitted the present owners of branches, although `compare_agent` accepts the head office for them. It now matches in both directions, as for former owners. A pacs.028 about an incoming return that gave `DbtrAgt` only the bank's member name got the `RJCT` of the bank's own return with that id: `check_void_owner` ignored the name. It now fails if the request proves only the incoming direction. The tests are `a_status_request_with_the_head_office_of_an_own_branch_selects_no_incoming_payment` and `a_status_request_about_an_incoming_return_selects_no_own_void`.
