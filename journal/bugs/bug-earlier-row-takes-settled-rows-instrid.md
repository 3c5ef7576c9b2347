# A new row takes the `InstrId` of a settled row of its file

**Fixed.** **Found by** a model that wrote none of the code, on real processes. A row is written `InstrId,TxId,UETR`, and `|` separates messages. The rows are equal transfers unless stated.

**Symptom.** `,X,U0 | Y,,U1 Y,X,U0` paid twice.

**Cause.** The `InstrId` went to the first row in file order, although a later one had settled.

**Fix.** [The rule for groups](bug-repetition-links-two-first-rows.md) also links rows by their `InstrId`.

**Tests,** in `crates/cli/tests/payment_cases/row_groups.rs`: `a_row_before_a_settled_one_with_its_instruction_id_is_withheld`.

**Deleted or renamed since.** `a_row_before_a_settled_one_with_its_instruction_id_is_withheld`, in 8dd6f8ff.
