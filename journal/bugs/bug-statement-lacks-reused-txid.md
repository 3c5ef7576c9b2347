# Statements lacked the TxId of a payment under a reused one

**Found by** a model that wrote none of the code.

**Symptom.** camt.053 had no `TxId`, and CSV had a digest.

**Cause.** They wrote the qualified reference.

**Fix.** They write the `TxId` that such a payment has as an attribute. [No new payment is of this kind](bug-retention-reused-txid-paid-twice.md).

**Tests.** `a_payment_under_a_reused_transaction_id_has_that_id` in `crates/payment-file/tests`, and `what_version_0_4_0_paid_under_a_reused_id_is_not_paid_again` in `crates/cli/tests/payment_cases`.

**Cost.** None.

**Deleted or renamed since.** `what_version_0_4_0_paid_under_a_reused_id_is_not_paid_again`, in 8dd6f8ff.
