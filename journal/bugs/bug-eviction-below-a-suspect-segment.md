# A node finds a missing segment below its suspect one, and evicts the only copy

**Found by** a model that wrote none of the code.

**Symptom.** Three stores had lost the blocks 246 to 257, which were not evicted yet. A node sampled a later lost segment first, repaired from there on, and evicted the blocks up to 257. No copy remained.

**Cause.** The check above the evicted height, from [the previous fix](bug-eviction-above-a-suspect-segment.md), found the earlier segment, but left the suspect height. The search and the retention of local copies both start at that height.

**Fix.** The check lowers the suspect height to the first missing segment, and the repair starts again there. The search also verifies the former suspect segment, since no listing shows a corrupt object. That height is only in memory: after a restart in between, a corrupt segment is found again by a read or a sample.

**Test.** `missing_segment_below_the_suspect_one_is_repaired_before_its_eviction` in crates/node/tests/recovery/stores.rs.

**Cost.** One more verification of a segment in that case.
