# The `InstrId` of a withheld row was paid in the same file

**Found by** a model that wrote none of the code.

**Symptom.** Another transfer had the UETR U, and (`InstrId` X) had settled. Of the equal rows (`InstrId` Y, `TxId` X, U) and (`TxId` Y), the first was `PDNG` and the second settled.

**Cause.** One step both withheld the refused row and reserved Y for the other row.

**Fix.** The references of refused rows are checked, and the withheld ones reserve their `InstrId`s, before the unsent rows reserve theirs and again before those reserve their references. The reservation names the original, since the use of U by another transfer would release it.

**Tests.** `the_instruction_id_of_a_withheld_row_is_not_paid_in_the_same_file` in `crates/cli/tests/payment_cases`.

**Cost.** The reference of a refused row is checked three times instead of once.

**Deleted or renamed since.** `the_instruction_id_of_a_withheld_row_is_not_paid_in_the_same_file`, in 8dd6f8ff.
