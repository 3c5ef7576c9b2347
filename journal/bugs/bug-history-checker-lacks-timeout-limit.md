# The benchmark reported false violations after a long outage

**Found by** a model that wrote none of the code.

**Symptom.** P3 was reported for correct feeds once over 100,000 instant payments had expired together.

**Cause.** The reference ledger timed all of them out in one block. Protocol version 3 times out the 100,000 in the lowest slots, and the others in the next blocks.

**Fix.** The reference ledger assigns slots and applies that limit, and an answer checks the deadline itself.

**Test.** `block_times_out_the_reservations_in_the_lowest_100_000_slots` in `crates/bench/src/history/replay.rs`.

**Cost.** None.
