# Under overload, owners gave their copies to relays whose uplinks were full too

**Found by** a model, in the simulator.

**Symptom.** At 1.2 times the link rate, goodput fell to 68% of that rate in single seconds. The overload test held in 38 of 64 seeds, so unrelated changes of timing made it fail.

**Cause.** An owner assumed that relays have capacity for what exceeds its budget. They shed those copies, and the fetches stalled the lanes and caused duplicates. The assumed initial rate also kept the admission windows too large for seconds.

**Fix.** While most uplinks are full, an owner uses only relays with spare capacity, and its batches wait for its own uplink. The first measurements replace the assumed rate. See [the decision](../saturated-uplinks.md).

**Test.** `load_beyond_the_links_keeps_goodput_and_is_over_within_seconds` in `crates/simulator/tests/traffic.rs` now runs 16 seeds. Five of them missed its bounds without the fix.
