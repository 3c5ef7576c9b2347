# Without a batch index, a report lists every batch of the log

**Found by** a model that wrote none of the code.

**Symptom.** Found by reading: such a report can exceed the 256 MiB that `decide` reads.

**Cause.** The batches of complete blocks stayed in the list of loose ones.

**Fix.** Only those of the last 256 complete blocks stay.

**Test.** `report_of_a_node_without_its_batch_index_lists_only_recent_batches` in `crates/node/tests/recovery/main.rs`.

**Cost.** None.
