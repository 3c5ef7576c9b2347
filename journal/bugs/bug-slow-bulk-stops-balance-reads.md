# Balances, statements and payment files failed on slow bulk links

**Found by** a model that wrote none of the code.

**Symptom.** With a bulk delay of 2.7 s each way at Δ = 50 ms, `balance`, `statement` and `pay-file` failed on every attempt with `the node is behind`, while `pay` settled. No release had this bug.

**Cause.** `GetHead` checked the age of a head after the validators had signed it. That head is at least one bulk round trip old, so every proof was discarded once the round trip exceeded the age limit of 5 s.

**Fix.** The node checks the age of its head before it requests the signatures. The certified head is that block or a later one.

**Test.** `head_that_exceeds_the_age_limit_during_its_round_is_served` in `crates/api/src/head.rs`, with a mock round.

**Cost.** None in format or protocol. A node that is behind refuses at once, even if it would have caught up during the round; the client retries.

**Limits.** In one run at that delay, `balance` took 8 s, `statement` 22 s and `pay-file` 30 s, against 0.3, 6 and 8 s with the client of 0.4.0. A round still times out after 10 s. The finder also reported that Python's `get_balance` is slow on such links, since its attempts end after 3 s; this fix does not change that timeout.

**Deleted or renamed since.** `head_that_exceeds_the_age_limit_during_its_round_is_served`, in 990426f5.
