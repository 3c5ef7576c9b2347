# A row that was withheld after the submissions did not reserve its `InstrId`

**Found by** a model that wrote none of the code.

**Symptom.** Another transfer had the UETR U. Of the equal rows (`InstrId` Y, U) and (`InstrId` U), the first was `PDNG` and the second settled. A later equal row with Y settled too.

**Cause.** A refused row only reads its `InstrId`, and the lookups that withheld it followed the last reservation.

**Fix.** `UnreservedRows` tracks the refused rows through the run. After the last step that can withhold a row, each of them that is withheld for another version reserves its `InstrId`, or is reported as unknown.

**Tests.** `a_row_that_is_withheld_after_the_submissions_reserves_its_instruction_id` in `crates/cli/tests/payment_cases`.

**Cost.** A read and the reservations for each such row, and another check of the `InstrId` of each refused row. None without refused rows.

**Deleted or renamed since.** `a_row_that_is_withheld_after_the_submissions_reserves_its_instruction_id`, in 8dd6f8ff.
