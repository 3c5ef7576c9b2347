# Complaint notices kept honest leaders from activating their views

**Found by** a model that wrote none of the code.

**Symptom.** With Δ = 1,500 ms, four Byzantine validators of nine stopped all finality by sending notices within every rate limit.

**Cause.** Each notice requests a barrier, and the clock remembered the last 1,024. A wait whose first barrier was forgotten was measured from the oldest remaining one, which kept moving. "Forgetting only lengthens a wait" was true, but without a bound.

**Fix.** Older barriers are thinned instead of dropped, so that a stand-in began at most an eighth of its age later. A wait is never shorter than before.

**Test.** `wait_ends_however_many_barriers_pass_during_it` in `crates/consensus/src/clock.rs`; it failed before the fix.

**Cost.** Up to 2,048 remembered barriers instead of 1,024. Under such a flood, a wait lasts up to a seventh longer.
