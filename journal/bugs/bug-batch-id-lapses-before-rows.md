# With id retention, a batch id lapsed before the ids of its rows

**Found by** a model that wrote none of the code.

**Symptom.** After a late rerun, an edited file could take the batch id a day later.

**Cause.** The reservation lasts from the first run, and each row from its payment.

**Fix.** A batch id binds for as long as lookups find it.

**Tests.** `a_batch_id_outlasts_the_rows_that_a_late_rerun_has_paid` in `crates/cli/tests/payment_cases`.

**Cost.** A batch id is free again after twice the retention.

**Deleted or renamed since.** `a_batch_id_outlasts_the_rows_that_a_late_rerun_has_paid`, in 8dd6f8ff.
