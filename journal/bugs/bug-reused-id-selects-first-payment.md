# A status request with a reused id got the first payment's status

**Found by** a model that wrote none of the code.

**Symptom.** After a second payment with a used `TxId` had got `RJCT AM05`, a pacs.028 with that id got `ACSC`.

**Cause.** A lookup returns the holder, and the ledger often has no trace of the second payment.

**Fix.** The sender records the reuse with a `Void` before it reports `AM05`. A status request or a recall that could mean either payment gets `PDNG`. See [the decision](../messages-about-payments.md).

**Test.** `a_reused_id_alone_selects_no_payment` and `a_date_and_an_end_to_end_id_select_a_payment_unless_a_second_one_has_both` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** One or two `Void`s for each `AM05`, and one proof of absence for each status request or recall of the debtor's bank that quotes less than all fields.
