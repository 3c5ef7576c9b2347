# `audit` without a manifest reports a batch as missing that the store has

**Found by** a model that wrote none of the code.

**Symptom.** With the manifest and the checkpoint of the batches lost, `audit` said that a batch of block 4 was missing.

**Cause.** It read the store only for the blocks that the index or the manifest covered.

**Fix.** It reads from the store each sealed block whose batches the disk lacks.

**Test.** `a_log_larger_than_the_budget_survives_kills_an_outage_and_a_restore` in crates/cli/tests/tiering.rs.

**Cost.** None.
