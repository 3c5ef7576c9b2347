# Results that were lost during a backfill were never fetched

**Found by** a model that wrote none of the code.

**Symptom.** After `results/` was deleted during a backfill, the backfill ended, but lookups and statements below the snapshot failed for good.

**Cause.** The backfill trusted the position in `batches/gap`, and no replay covers the heights below a transferred snapshot.

**Fix.** At start-up the gap is extended down to the first absent result record.

**Tests.** `results_that_are_deleted_during_a_backfill_are_fetched_again` in `crates/cli/tests/state_transfer.rs`.

**Cost.** None.
