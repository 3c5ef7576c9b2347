# While one segment awaits its repair, the only copy of a later missing one is evicted

**Found by** a model that wrote none of the code.

**Symptom.** It was found by reading. In a test, the store had lost the segments of the blocks 1 and 20, and the node deleted its copy of block 20 while it waited for block 1.

**Cause.** The search for missing segments ascends, and eviction did not wait for it.

**Fix.** When a segment becomes suspect, the node first looks for a missing one above the evicted height. If it finds one, it keeps the local copies of the sealed blocks until they are checked, as after a recovery.

**Test.** `local_copy_of_a_missing_segment_stays_while_an_earlier_one_awaits_its_repair` in crates/node/tests/recovery/stores.rs.

**Cost.** One listing per damage. Nothing is evicted until the store has answered it.
