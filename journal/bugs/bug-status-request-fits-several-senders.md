# A status request that fit several senders got the status of one of them

**Found by** a model, with an exhaustive search, after [four fixes](bug-former-owner-gets-other-status.md) in this place had each left another trigger.

**The search.** `crates/payments/tests/rule/messages/model.rs` has three banks and a BIC that stays, or moves to, from or past the first one. Two transactions of different senders have equal ids and fields.
Each is settled, reserved, rejected, voided, absent or behind a failing lookup, on every route that includes the first bank. That bank sends each subset of six groups of fields of one of them, with each `InstdAgt`, and with the debtor's member name.
The result must be pending or true of that transaction, and a complete quotation of a readable one must select it. A status request without agents is only sent about the bank's own, as [the limits](../limits-of-selection.md) explain.

| Message | Cases | Wrong before | Complete, and not selected before |
|---|---|---|---|
| pacs.028 about a payment | 2,158,272 | 9,304 false statuses | 478 |
| pacs.028 about a return | 999,200 | 9,864 false statuses | 186 |
| pacs.004 | 509,328 | 1,164 selected another payment, and 1,332 were rejected | Not recorded |

The searches of pacs.002, camt.056 and camt.029 failed too. All six now pass. After the first run, the messages got an `InstgAgt`, and a request about a return within the bank, whose `CdtrAgt` has moved, no longer counts as complete.

On running gateways, 640 of 13,824 requests about pairs of payments still selected the other one, against 800 before. All 640 were about an incoming payment and quoted no agent.

**Symptoms.** A request with a moved `DbtrAgt` about a rejected or absent payment got the status of the bank's own, or of that of the id's other owner. One with only `CdtrAgt` got that of a payment within the bank.
A return without `DbtrAgt`, whose `InstdAgt` had moved, was rejected or selected the new owner's payment. A request with a member name and an `InstdAgt` other than the signed `DbtrAgt` stayed `PDNG`.

**Cause.** The gateway resolved an ambiguous request by lookups, as if a transaction that it cannot find were not meant. That holds for a message about a delivered payment. A status request can mean one that was lost, or that only its sender may read.
Separately, `InstdAgt` was compared only with today's directory, and had to be the signed agent even beside a member name.

**Fix.** One rule replaces the proofs of direction: `routes.rs` lists the banks that can be the sender, from the quoted agents and before any lookup. A status request selects a transaction only if no other bank is in that list, and so does any message an own `Void`.
An id stands for all banks that have had it, and an unknown id for all banks. If the agents contradict each other, the list is empty, and only signed agents confirm a payment; that keeps requests working after a move that the ledger has not recorded.
An `InstdAgt` that the payment's bank has had no longer proves a mismatch, and a member name needs no further id.

**Changed tests.** In `a_status_request_with_an_instructed_agent_selects_an_own_void`, a request with the own bank as `CdtrAgt` and another as `InstdAgt` now gets the status of that bank's payment, and not `PDNG`. It still never gets that of the `Void`.
`an_own_void_does_not_answer_for_a_payment_whose_bic_has_moved` deleted an id from the directory without a record of that loss. It now clears the whole record, as before protocol version 3, and expects the same statuses.
Another model showed that the old state is reachable under version 2, if the genesis file has the id. A request without `InstdAgt` then got the status of the first owner's payment, and no longer `PDNG`, although the asking bank had had the id too. The cause of this regression was that a single known sender ended the lookup of the own id.
Now, if no member has the quoted sender's id, and the other agents allow the asking bank as the sender, the own id is looked up before another bank's transaction is selected. If an own one may fit, the answer is `PDNG`. `an_own_void_keeps_a_request_pending_after_a_second_unrecorded_move` was the expected failure, and now passes.
An independent test of that rule found that an own holder with other agents could hide a rejected duplicate with the quoted one, whose request got the first owner's `ACSC`. So any own use of the id now counts. The test is `an_own_duplicate_keeps_a_request_pending_after_a_second_unrecorded_move`.
Such a request costs a further lookup, and can get `PDNG` under version 3 too. The rule does not help if the own transaction has never arrived, or if the id has moved on to another member.
The tests of a paused gateway wait for a reservation by the member name, since its moved BIC alone now gets `PDNG`.

**Cost.** A pacs.028 gets `PDNG` if it quotes only a moved `DbtrAgt`, only an id of no member, or only the own bank as the receiver and no `InstdAgt`, even if just one payment has its id.
After a move between two other banks, it needs an `InstdAgt` that has never moved, or the member name. A request whose agents identify the sender looks up only that bank's id.

**Open.** The rule needs the former owners, which the ledger records from protocol version 3 on. `each_status_is_true_after_an_unrecorded_move` and `a_return_selects_only_its_payment_after_an_unrecorded_move` are the expected failures. These options were weighed, and none was built:

| Option | Verdict |
|---|---|
| Read the earlier directories from the log | A gateway's scope does not include the other members' approvals |
| Look the id up at every member | It finds only readable payments, and takes 62 denials of 32 calls per message on 64 validators |
| Remember the moves that an instance sees | A restart forgets them, and the instances of one bank would answer differently |
| Take every id as possibly moved | Every message would need the member name, which no hub of 0.6.0 sends |
