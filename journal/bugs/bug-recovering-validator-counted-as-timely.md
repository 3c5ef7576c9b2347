# A validator that recovered from a stall counted as timely

**Found by** a model that wrote none of the code.

**Symptom.** Three of five validators were paused, and two resumed. From 11 to 66 s afterwards, the page showed "Payments have stopped" beside "1 more may fail", and `--check-stop` passed.

**Cause.** Under rule S4 a validator sends heartbeats, but signs nothing about blocks. Neither its own report nor its peers' had that state.

**Fix.** It reports the recovery with a new flag, which 0.6.0 ignores, and counts as abstaining. A halt names these validators as its cause.

**Test.** `validators_that_recover_from_a_stall_are_not_spare` in `crates/cli/tests/monitoring/tolerance.rs`.
