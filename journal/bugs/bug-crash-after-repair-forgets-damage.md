# A crash just after a repair undoes it, and the damage is forgotten

**Fixed in 0.6.0** by keeping the record until its index entry is durable. The test passes. The rest describes 0.5.0.

**Found by** a model that wrote none of the code.

**Symptom.** Two of three validators got SIGKILL just after repairing a batch. They restarted with the batch corrupt and without `damaged_data`, so the removal of the third was accepted, and the lookup of a settled payment failed. Deleting `batches/checkpoint` recovers the batch.

**Cause.** The scan removes a record from `scan/unrepaired` once the index in memory has the new entry, which is durable only after the next checkpoint, up to 1 s later.

**Fix.** None yet. The record should stay in the file until `is_index_durable` holds for its entry.

**Test.** `repair_is_durable_when_its_record_leaves_the_saved_damage` in `crates/cli/tests/change_guards/known_damage.rs`, expected to fail.
