# With retention, a repetition blocks the correction of a refused row

**Partly fixed.** **Found by** a model that wrote none of the code, on real processes. A row is written `InstrId,TxId,UETR`, and `|` separates messages. The rows are equal transfers unless stated.

**Symptom.** `Y,X,U0 Y,X,U0 | Y,X,U1` paid nothing if another transfer had `U0`.

**Cause.** The repetition's markers named `U0`, which the correction replaces.

**Fix.** [`link_repetitions`](bug-withheld-repetition-instrid-paid-after-correction.md) makes them name an unused claim of the refused row. If there is none, a repetition without further ids reserves nothing.

**Tests,** in `crates/cli/tests/payment_cases/row_groups.rs`: `an_identical_repetition_does_not_block_a_correction`.

**Open.** If the refused row has no unused claim and its repetition has further ids, the markers still name `U0`: after two runs of `Y,,U0 Z,,U0`, `Y,,U1` is withheld. Expected failure: `a_repetition_with_another_instruction_id_does_not_block_a_correction_of_all_claims`.

**Deleted or renamed since.** `a_repetition_with_another_instruction_id_does_not_block_a_correction_of_all_claims`, `an_identical_repetition_does_not_block_a_correction`, in 8dd6f8ff.
