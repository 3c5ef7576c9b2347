# With retention, a second payer's `InstrId` was paid again as a `TxId`

**Found by** a model that wrote none of the code.

**Symptom.** Two payers had paid equal transfers under one `InstrId`. After the retention, the second one's was resent with that id as its `TxId` and a new date, and was paid again.

**Cause.** `follow_holders` looked a successor reservation up with the row's date, so a lapsed one counted as absent.

**Fix.** A lookup that reserves nothing finds a lapsed successor too, as it does the first reservation.

**Test.** `a_lapsed_instruction_id_of_a_second_payer_is_not_paid_again_as_a_transaction_id` in `crates/cli/tests/payment_cases`.

**Cost.** With retention, one more read for each successor that exists.

**Deleted or renamed since.** `a_lapsed_instruction_id_of_a_second_payer_is_not_paid_again_as_a_transaction_id`, in 8dd6f8ff.
