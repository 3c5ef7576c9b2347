# With retention, a batch was paid again while a rerun had renewed its batch id

**Found by** the model that fixed it, from a lead of another model.

**Symptom.** A file without ids was paid, and a rerun R + 2 days later was withheld. Another R + 2 days later, a rerun paid every row again, although a withheld row is protected for 2R + 2 days.

**Cause.** Rows without ids had no markers within their transfers, since the batch id was taken to stand for them. But a bound batch id only refuses other rows.

**Fix.** The exemption is removed.

**Test.** `a_late_rerun_that_renews_a_batch_id_also_renews_its_rows` in `crates/cli/tests/payment_cases`.

**Cost.** With retention, a read and a transaction for each row without ids.

**Deleted or renamed since.** `a_late_rerun_that_renews_a_batch_id_also_renews_its_rows`, in 8dd6f8ff.
