# A store that returns has gaps, while its node is healthy

**Found by** a model that wrote none of the code.

**Symptom.** After `store init` on an empty mount point and a later mount, the node had no finding, and `audit` found a missing object.

**Cause.** The node suspected only the heights above the store's end, and stopped at the first intact segment.

**Fix.** Whenever the store's tree differs from the manifest's, the node checks that each listed segment exists. It does so after each repair too.

**Test.** `an_earlier_store_that_lacks_evicted_segments_is_reported_as_damaged` and `the_repair_continues_after_an_intact_segment` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** About one request per 32 segments, during which the node reports `store_damaged`.
