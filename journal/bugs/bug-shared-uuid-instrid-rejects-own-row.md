# A new transaction was rejected because its UETR was the `InstrId` of another row

**Found by** a model that wrote none of the code.

**Symptom.** Three different transfers shared an `InstrId`, which was the UETR of the first. That one was `RJCT` with `AM05`, although the dry run accepted it.

**Cause.** The other rows reserved their `InstrId` as a UETR before any row was sent.

**Fix.** Such rows reserve it, and are sent, once the others have an outcome. They then find the UETR used, and reserve its marker. Reserving only the marker at once would leave the UUID unprotected if the run stopped.

**Limit.** There are two rounds. If a deferred row's UETR is the `InstrId` of another deferred row, it is still rejected.

**Test.** `a_shared_instruction_id_does_not_take_the_uetr_of_a_row_of_its_file` in `crates/cli/tests/payment_cases`.

**Cost.** A second round of settlements for such a file.

**Deleted or renamed since.** `a_shared_instruction_id_does_not_take_the_uetr_of_a_row_of_its_file`, in 8dd6f8ff.
