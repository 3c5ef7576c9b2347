# A rerun withholds the correction of a row with one cancelled id

**Open.** **Found by** a model that wrote none of the code. af751a5 introduced it, and stays because it ends [a double payment](bug-partial-cancellation-skips-marker.md).

**Symptom.** With retention, the UETR U is cancelled, and a file with the equal rows (U, `TxId` X) and (U) runs twice. The correction (X) is then `PDNG`, although nothing was paid.

**Cause.** By reading, `mark_paid_rows` treats only a wholly cancelled row as unsent, so the repetition gets the marker of a paid transfer.

**Fix.** None was attempted. `has_cancelled_id` in place of `is_cancelled` may be enough.

**Test.** The expected failure `the_repetition_of_a_row_with_one_cancelled_id_does_not_withhold_its_correction` in `crates/cli/tests/payment_cases/reused_ids.rs`.

**Deleted or renamed since.** `the_repetition_of_a_row_with_one_cancelled_id_does_not_withhold_its_correction`, in 8dd6f8ff.
