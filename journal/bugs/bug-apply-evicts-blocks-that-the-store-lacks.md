# After a recovery, a node deletes blocks that its store lacks

**Found by** a model that wrote none of the code.

**Symptom.** The only survivor had an unfinished upload before a finished one, or an old disk and a store without one object. At its start it deleted the only copy of those blocks. No release had this bug.

**Cause.** `recovery apply` raises the evicted height to the last block that it takes from the store. Eviction assumed that the store has every block up to that height.

**Fix.** `apply` marks the adopted segments as suspect. The node keeps the local copy of each until it has found or rewritten it. It reads a whole segment back if the disk has one of its blocks.

**Test.** `adopted_blocks_stay_on_the_disk_until_the_store_has_them` and `adopted_blocks_of_an_old_disk_repair_a_damaged_segment` in `crates/node/tests/recovery/stores.rs`.

**Cost.** After such a recovery, eviction waits for the store, and for the repair of a segment that the store lacks. The node downloads about as much as its local log.
