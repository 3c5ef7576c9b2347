# With retention, a payer's marker was forgotten before its batch

**Found by** a model that wrote none of the code.

**Symptom.** A file without ids was resent with ids and a past date, while its own ids still covered that date, and was paid again.

**Cause.** The ledger renews a marker only once it has lapsed. A batch on its last day so outlasted it by R + 1 days.

**Fix.** Each batch also reserves a marker for its day. A file with ids reads those of the days that the first marker may miss: one, and one more for each day by which a row is dated back.

**Test.** `a_batch_withholds_its_version_with_ids_after_an_earlier_marker_is_forgotten` in `crates/cli/tests/payment_cases`.

**Cost.** With retention, those reads for each payer, and one transaction for each payer and day with a batch. A batch of version 0.4.0 has only the first marker.

**Deleted or renamed since.** `a_batch_withholds_its_version_with_ids_after_an_earlier_marker_is_forgotten`, in 8dd6f8ff.
