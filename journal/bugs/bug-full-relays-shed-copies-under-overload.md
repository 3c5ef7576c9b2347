# Under overload, owners gave their copies to relays whose uplinks were full too

**Found by** a model, in the simulator.

**Symptom.** At 1.2 times the link rate, goodput fell to 68% of that rate in single seconds. The overload test held in 38 of 64 seeds, so unrelated changes of timing made it fail.

**Cause.** An owner assumes that relays have capacity for what exceeds its budget. They shed those copies, and the fetches stall the lanes and cause duplicates. The assumed initial rate also kept the admission windows too large for seconds.

**Open.** The first measurements now replace the assumed rate, which narrows it. Commit 2c9b3b40 also made batches wait at their owner while most uplinks were full. That was [reverted](../saturated-uplinks.md#why-b-was-reverted), since it about quadrupled the commit p99 below the links' capacity.

**Test.** `load_beyond_the_links_keeps_goodput_in_every_seed` in `crates/simulator/tests/traffic.rs` runs 16 seeds, and is an expected failure.
