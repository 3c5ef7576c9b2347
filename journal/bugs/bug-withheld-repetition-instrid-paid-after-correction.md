# The `InstrId` of a repetition is paid after the corrected first row

**Fixed.** **Found by** a model that wrote none of the code, on real processes. A row is written `InstrId,TxId,UETR`, and `|` separates messages. The rows are equal transfers unless stated.

**Symptom.** `Y,X,U0 Z,X,U0 | Y,X,U1 | Z,,U2` paid twice if another transfer had `U0`.

**Cause.** The reservation of `Z` named `U0`. It is released once that id cannot pay the transfer.

**Fix.** If the client refuses the first row, `link_repetitions` reserves a repetition's ids for an id that a correction keeps: an unused claim of that row, or else its `InstrId`. That costs one lookup for each claim of the refused row.

**Tests,** in `crates/cli/tests/payment_cases/row_groups.rs`: `the_instruction_id_of_a_repetition_is_not_paid_after_a_correction`.

**Cost.** A later row with the repetition's `InstrId` is withheld even before the correction is paid. In 1 of 1,800 random groups, such a row also had the correction's `InstrId` as its UETR, and both were withheld, although the correction was paid before this change.

**Deleted or renamed since.** `the_instruction_id_of_a_repetition_is_not_paid_after_a_correction`, in 8dd6f8ff.
