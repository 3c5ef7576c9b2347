# A clock step inherited the duration of one that had been corrected

**Found by** seed 1711017521 of the protocol simulator, in a search by a model.

**Symptom.** A committed block was dated 37 s ahead, 148 ms after all clocks had been stepped by that much. With S = 400 ms, the step had to last 400 ms.

**Cause.** An earlier step of 744 ms had lasted 258 ms, and ended 111 µs before the second began. The leader handled a message in between, but read its ledger clock only at ticks and where a rule needed the time.
So it missed the correction, and counted both steps as one. The checker was right. A first guess, that its threshold for a correction lacked the skew, was wrong: the seed still failed with that changed.

**Fix.** While a step is refused, every input reads the ledger clock. The checker is unchanged.

**Tests.** `correction_between_two_clock_steps_restarts_their_duration` in `crates/consensus/tests/rules/voting.rs`, and the seed in `crates/simulator/tests/simulation.rs`.

**Cost.** None while the clock is correct. No validator can see a correction during which it has no input, so the checker can still report such a pair of steps falsely.

**A bug in the fix,** found by another model on real processes: a validator aborted at its entry into an epoch, if its wall clock was in a refused step and its host had ever been suspended.
The new reading used the next epoch's first uptime, which can be nanoseconds below the last one, and the subtraction overflowed. The ledger clock now never goes back. The test is `uptime_that_is_earlier_than_the_last_one_counts_as_no_time`.
