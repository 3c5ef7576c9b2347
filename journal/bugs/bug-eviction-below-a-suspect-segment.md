# A node finds a missing segment below its suspect one, and evicts the only copy

**Found by** a model that wrote none of the code.

**Symptom.** Three stores had lost the blocks 246 to 257, which were not evicted yet. A node sampled a later lost segment first, repaired from there on, and evicted the blocks up to 257. No copy remained.

**Cause.** The check above the evicted height, from [the previous fix](bug-eviction-above-a-suspect-segment.md), found the earlier segment, but left the suspect height. The search and the retention of local copies both start at that height.

**Fix.** The check lowers the suspect height to the first missing segment, and the repair starts again there.

The first fix kept the former suspect height only in memory, since no listing shows a corrupt object. After a restart during the earlier repair, the node evicted its copy of that corrupt segment.
That height is deleted. The search now reads back every adopted segment with a local copy, also above the evicted height, and the suspect height follows it, so that eviction continues behind it.

**Test.** `missing_segment_below_the_suspect_one_is_repaired_before_its_eviction` and `corrupt_segment_is_repaired_after_a_restart_during_the_repair_of_an_earlier_one` in crates/node/tests/recovery/stores.rs.

**Cost.** In that case, and after a recovery that adopts blocks, the node reads back the sealed segments that it has not evicted, with one commit of the manifest each.
