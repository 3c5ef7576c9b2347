# The simulator reported a vote whose header had rightly left the log

**Found by** the campaign of [release 0.6.0](../release-0.6.0.md#seed-1200046926), and judged a false alarm by a model that wrote none of the code.

**Symptom.** Seed 1200046926 failed with a vote that was sent before its header was synced.

**Cause.** The header had been synced. A checkpoint had dropped it since, because the block store had synced another block at its height, as C8 allows. The check looked only at the present log.

**Fix.** As that review proposed, the check also accepts a header that the log has once synced, if the block store has synced its height.

**Test.** `vote_may_follow_the_replacement_of_its_synced_header` in `crates/simulator/tests/simulation.rs` runs that seed.

**Cost.** None; the product is unchanged.
