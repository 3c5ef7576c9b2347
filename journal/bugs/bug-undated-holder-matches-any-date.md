# An undated payment matched any quoted date

**Found by** a model that wrote none of the code.

**Symptom.** A customer paid another bank with the reference 9 and no date. The hub's own payment with the `TxId` 9 was then rejected as a duplicate. Its pacs.028, with the date and the agents but no `EndToEndId`, got `ACSC`.

**Cause.** The quoted date was compared only if the holder had one.

**Fix.** At the debtor's bank, a quoted date selects no undated payment, unless the message has a UUID. The creditor's bank is exempt: it receives only the holder, and its hub may quote the day on which it booked that. So is a payment to the debtor bank's own settlement account, which the same hub receives; for that one, only a quoted `EndToEndId`, amount or creditor agent tells the two apart.

**Test.** `quoted_date_selects_an_undated_payment_only_at_the_creditor_bank` in `crates/payments/tests/rule/agent.rs`.

**Deleted or renamed since.** `quoted_date_selects_an_undated_payment_only_at_the_creditor_bank`, in c566a579. `a_quoted_date_selects_an_undated_payment_only_as_it_was_delivered` tests the [later fix](bug-creditor-date-matches-undated-payment.md), which has no exemption.
