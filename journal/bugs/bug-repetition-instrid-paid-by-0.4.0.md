# A row is paid although version 0.4.0 paid the `InstrId` of its repetition

**Fixed.** **Found by** a model that wrote none of the code, on real processes. A row is written `InstrId,TxId,UETR`, and `|` separates messages. The rows are equal transfers unless stated.

**Symptom.** `Y,X,U0 | ,,U1 Y,,U1` paid twice if version 0.4.0 sent the first message.

**Cause.** Only a known settled id withheld the first row, and a reservation of 0.4.0 names no id. That of an unfinished run, which names an unused id, was ignored too.

**Fix.** [The rule for groups](bug-repetition-links-two-first-rows.md) withholds the row in both cases. The row keeps its ids.

**Tests,** in `crates/cli/tests/payment_cases/row_groups.rs`: `a_row_is_withheld_if_version_0_4_0_sent_the_instruction_id_of_its_repetition`, `a_row_is_withheld_if_an_unfinished_run_has_the_instruction_id_of_its_repetition`.

**Cost.** A correction that replaces an unused id, for which a repetition's ids are reserved, looks like an unfinished run. It is withheld until the repetition is removed from the file.

**Deleted or renamed since.** `a_row_is_withheld_if_an_unfinished_run_has_the_instruction_id_of_its_repetition`, `a_row_is_withheld_if_version_0_4_0_sent_the_instruction_id_of_its_repetition`, in 8dd6f8ff.
