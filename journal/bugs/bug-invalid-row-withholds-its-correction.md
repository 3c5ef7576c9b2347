# An invalid transaction withheld its correction in the same file

**Found by** a model that wrote none of the code.

**Symptom.** Both had one `InstrId` and `TxId`. Each was withheld in favor of the other, and neither was ever paid.

**Cause.** The invalid one counted as withheld, and took the reservation of the `InstrId` since it came first.

**Fix.** A withheld row leaves that reservation to the row in favor of which it is withheld.

**Tests.** `an_invalid_row_does_not_take_the_instruction_id_of_its_correction` in `crates/cli/tests/payment_cases`.

**Cost.** None.

**Deleted or renamed since.** `an_invalid_row_does_not_take_the_instruction_id_of_its_correction`, in 8dd6f8ff.
