# A CSV row of 0.2.0 whose payee and id are both invalid today was paid twice

**Found by** a model that wrote none of the code.

**Symptom.** The rerun listed both errors. With both corrected, the row was paid again under its new id.

**Cause.** A row without valid accounts is not looked up, but its id was reported as if it had no outcome.

**Fix.** The id errors of a row are listed only once it can be looked up. If it was paid, it is then reported as settled.

**Test.** `a_paid_csv_row_with_an_invalid_account_is_not_told_to_change_its_id` in `crates/cli/tests/payment_cases/legacy_rows.rs`.

**Cost.** A new row with both kinds of error takes two corrections.

**Deleted or renamed since.** `a_paid_csv_row_with_an_invalid_account_is_not_told_to_change_its_id`, in 8dd6f8ff.
