# A row that was withheld within its file did not bind its `InstrId`

**Found by** a model that wrote none of the code.

**Symptom.** It had the `TxId` of an equal row and the UETR of another transfer. A later version with only its `InstrId` was paid.

**Cause.** An id that another transfer of the file had was omitted from the row's reservations, so it got no marker.

**Fix.** It is reserved like any other id.

**Tests.** `a_withheld_row_binds_its_instruction_id_although_another_row_has_its_uetr` in `crates/cli/tests/payment_cases`.

**Cost.** If the run does not send that other transfer, the reservation takes its id, and it needs a new one.

**Deleted or renamed since.** `a_withheld_row_binds_its_instruction_id_although_another_row_has_its_uetr`, in 8dd6f8ff.
