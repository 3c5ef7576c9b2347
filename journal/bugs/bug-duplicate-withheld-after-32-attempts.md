# A duplicate stayed `PDNG` from its 32nd attempt

**Found by** a model that wrote none of the code.

**Symptom.** Transactions with a used `TxId` and a new UETR each were `RJCT` 31 times, and then `PDNG`.

**Cause.** Each was sent, and so took a marker of an attempt for that `TxId`. An id with 32 markers always counts as pending.

**Fix.** Such a row [looks up its ids first](bug-rejected-row-keeps-reference-reserved.md), so it is not sent and takes no marker. Only 32 different attempts that all precede the use of the id reach the limit.

**Tests.** `a_duplicate_is_rejected_after_any_number_of_attempts` in `crates/cli/tests/payment_cases`.

**Cost.** That of the linked fix.

**Deleted or renamed since.** `a_duplicate_is_rejected_after_any_number_of_attempts`, in 8dd6f8ff.
