# A refused row is withheld by its own repetition

**Fixed.** **Found by** a model that wrote none of the code, on real processes. A row is written `InstrId,TxId,UETR`, and `|` separates messages. The rows are equal transfers unless stated.

**Symptom.** `Y,X,U0 Y,X,U1 | Y,X,U0` paid nothing if the first message had a future date.

**Cause.** The refused row only read `Y`, and its repetition reserved it for `U1`.

**Fix.** [`link_repetitions`](bug-withheld-repetition-instrid-paid-after-correction.md) reserves it for the claim that the rows share.

**Tests,** in `crates/cli/tests/payment_cases/row_groups.rs`: `a_repetition_with_another_uetr_does_not_block_a_correction`.

**Deleted or renamed since.** `a_repetition_with_another_uetr_does_not_block_a_correction`, in 8dd6f8ff.
