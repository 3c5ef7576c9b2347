# A resent return paid the new owner of a BIC once its payment's id had expired

**Found by** a model that wrote none of the code, with `payment_check resending --seed 1`.

**Symptom.** Under an id window, a bank paid from a BIC, which then moved to a second bank that used the same `TxId`. A pacs.004 with only `OrgnlTxId` and `DbtrAgt` got `PDNG`. Once the first id had left the window, the same bytes paid the second bank.

**Cause.** `select_by_reading` took a lookup that found nothing at a former owner for proof that it had sent no such payment.

**Fix.** A payment is selected despite another former owner only if the network has forgotten no id, or the message quotes a date and each of its dates is remembered. Otherwise it gets `PDNG`, and uses no id. A UETR is no exemption, since another bank can copy it.

The other merges do not make this assumption. A status request gets its senders from the agents, whatever the ledger has. Among the present owners of several quoted ids, the comparison of the agents excludes the others.

**Limits.** A quoted date is trusted if the selected payment has it. A pacs.002 is exempt, or each instant payment from a moved BIC whose answer has no date would time out. Its payment is open for at most an hour, and an id lasts for at least a day. So only an undated pacs.002 that a hub still resends after the whole window can select the new owner's payment, as it can a payment of the same bank that reuses the id.

That exemption is an open bug, for which no fix was attempted:

| Input | Why it stays | Expected failure |
|---|---|---|
| The undated pacs.002 | Its bytes and the remembered ledger equal those of a timely answer to the later payment. `PDNG` in both would let every such instant payment time out. With a date, it settles nothing (`a_resent_dated_answer_settles_no_later_payment`) | `a_resent_undated_answer_settles_no_payment_of_the_new_owner_of_a_bic`, `a_resent_undated_answer_settles_no_later_payment_of_the_same_bank` |

**A gap in the first fix.** It trusted every remembered date, but a UETR overrides the date in the comparison. A model showed that a return with a UETR that both owners had used, and a remembered date that neither payment had, paid the new owner.
Now the quoted dates rule out a former owner only if the selected payment has each of them (`has_date`), and that return gets `PDNG`. A return that quotes the new owner's date is a correct one of that payment.

**Open.** A return that an earlier build has settled with such a wrong date can get `PDNG` when it is resent, if its only id is a UETR that a resending of the payment had added. No money moves twice.
An independent test showed that on real processes. The likely cause is that the stored original lacks that UETR. No fix was attempted, and it has no test.

**Tests.** `a_forgotten_id_does_not_rule_out_the_former_owner_of_a_bic` and `a_return_with_a_uetr_and_the_date_of_neither_payment_does_not_pay_the_new_owner_of_a_bic`, which was an expected failure, in `crates/payments/tests/rule/messages/windows.rs`.

**Cost.** Under an id window, a pacs.004 or camt.029 whose `DbtrAgt` has ever moved must quote the payment's date or name its bank. Networks without a window, the default, are unaffected.
