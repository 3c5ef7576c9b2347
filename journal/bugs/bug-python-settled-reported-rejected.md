# Python rejected the repetition of a settled payment

**Found by** a model that wrote none of the code.

**Symptom.** A repeated sequence that omitted a detail, or named another agent, returned `SEQUENCE_USED`. A repetition under a reused `TxId` returned `ID_USED`.

**Cause.** Python ignored omitted details only for a payment with ids, and did not look up the reservation of a reused id.

**Fix.** It compares a repetition as `pay` does, and looks up the same reservations.

**Tests.** `test_repetition_may_omit_details_and_renew_its_approval`, and `test_no_id_of_a_withheld_payment_is_paid_later`.

**Cost.** None.
