# `recovery apply` abandons a damaged later segment of a node without a report

**Found by** a model that wrote none of the code.

**Symptom.** It was found by reading. `apply` succeeded although the node's store had a damaged segment above the agreed block, of which the members knew nothing.

**Cause.** Only readable blocks counted as unreported.

**Fix.** `apply` names the segment, and needs `--abandon-unreported`.

**Test.** `node_whose_store_has_an_unreported_damaged_segment_is_refused` in crates/node/tests/recovery/stores.rs.

**Cost.** A follower needs the option even if it has reported that segment.
