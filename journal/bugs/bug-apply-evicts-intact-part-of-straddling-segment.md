# After a recovery, a node deletes its intact copy of a partly evicted segment

**Found by** a model that wrote none of the code.

**Symptom.** An old disk had evicted the first blocks of a segment, and had the others. The store's copy of one of those was damaged. After `recovery apply`, the node deleted the only intact copy. No release had this bug.

**Cause.** The node read an adopted segment back only if the disk had its first header.

**Fix.** It reads the segment back if the disk has any of its adopted headers.

**Test.** `partly_evicted_segment_is_read_back_before_its_local_blocks_are_deleted` in `crates/node/tests/recovery/stores.rs`.

**Cost.** One lookup in the local index per suspect block, once after such a recovery. The time on a long log was not measured.
