# A row is paid although its repetition's UETR is a settled `InstrId`

**Fixed.** **Found by** a model that wrote none of the code, on real processes. A row is written `InstrId,TxId,UETR`, and `|` separates messages. The rows are equal transfers unless stated.

**Symptom.** `U0,X, | ,T, ,T,U0` paid twice.

**Cause.** The lookup followed one reservation. That of the UETR names the `InstrId`, under which nothing has settled.

**Fix.** [The rule for groups](bug-repetition-links-two-first-rows.md) follows reservations transitively.

**Tests,** in `crates/cli/tests/payment_cases/row_groups.rs`: `a_row_is_withheld_if_the_uetr_of_its_repetition_is_a_settled_instruction_id`.

**Deleted or renamed since.** `a_row_is_withheld_if_the_uetr_of_its_repetition_is_a_settled_instruction_id`, in 8dd6f8ff.
