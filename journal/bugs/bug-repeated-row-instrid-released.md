# The `InstrId` of a row that repeats a refused one was paid again

**Found by** a model that wrote none of the code, on real processes.

**Symptom.** Another transfer has the UETR U, and (`TxId` X) has settled. Of the equal rows (U) and (`InstrId` Y, `TxId` X, U), the second was `PDNG`. (`InstrId` Y, a new UETR) then settled.
The fix found two more double payments. With an unused U, the row (U) settled. And without that row, (Y, a new UETR) settled if it was in the same file.

**Cause.** A row that repeats another was never looked up by its other ids. Its reservation of Y named U, and the other transfer's use of U released that reservation.

**Fix.** `repeated_rows.rs` looks up every id of such a row. If one leads to a settled payment that the first row does not lead to, both rows are withheld for that payment, as they are in the opposite order.
A withheld row whose own id would release its `InstrId` names the settled original in the reservation.

**Tests.** In `crates/cli/tests/payment_cases`: `a_paid_row_that_repeats_a_refused_one_keeps_its_instruction_id`, `a_row_is_withheld_if_any_id_of_its_repetition_has_settled` and `the_instruction_id_of_a_row_with_a_settled_transaction_id_is_not_paid_in_the_same_file`.

**Cost.** More lookups for equal rows with one id, and for withheld rows. The first of two such rows is `PDNG` instead of `ACSC` or `RJCT` if the second is a version of a settled payment.

**Deleted or renamed since.** `a_paid_row_that_repeats_a_refused_one_keeps_its_instruction_id`, `a_row_is_withheld_if_any_id_of_its_repetition_has_settled`, `the_instruction_id_of_a_row_with_a_settled_transaction_id_is_not_paid_in_the_same_file`, in 8dd6f8ff.
