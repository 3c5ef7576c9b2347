# A corrupt batch was not repaired during a long backfill

**Found by** a model that wrote none of the code.

**Symptom.** Execution stood still at the batch until the backfill had nearly ended.

**Cause.** The search for the batch's block bisected the whole log, and gave up at the first header that the backfill had not reached.

**Fix.** It searches only above the gap's base or only the stored headers below it, according to the batch's lane height.

**Tests.** `finds_the_block_of_a_batch_on_either_side_of_the_absent_headers` in `crates/node/src/bulk/repair.rs`.

**Cost.** None.
