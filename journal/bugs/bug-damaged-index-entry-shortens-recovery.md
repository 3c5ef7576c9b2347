# A damaged index entry makes a recovery abandon intact blocks

**Found by** a model that wrote none of the code.

**Symptom.** After one flipped bit in an index, the decision ended at block 46 of 165.

**Cause.** `inspect` took a corrupt index entry for an absent record.

**Fix.** It searches the segments between the intact neighbors, as a running node does.

**Test.** `damaged_index_entry_hides_no_intact_record` in `crates/node/tests/recovery/main.rs`.

**Cost.** None.
