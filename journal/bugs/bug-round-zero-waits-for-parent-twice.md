# A correct leader was blamed because the parent of round 0 was fetched twice in a row

**Found by** seed 1710007692 of the protocol simulator, in a search by a model.

**Symptom.** A timely validator blamed a timely leader for a late round 0, with three Byzantine validators of seven, Δ = 50 ms, links of 40 ms and no other fault.

**Cause.** Of the correct validators, only one had the header of the highest lock. The deadline allows one round trip for that header, but the leader and the voters each needed one.

| Step | Time |
|---|---|
| The voter's view is active earlier than the leader's | 40 ms |
| The leader waits 3h for the locks of the Byzantine validators | 149 ms |
| It fetches the header | 80 ms |
| The proposal reaches the voter | 40 ms |
| The voter fetches the same header, and blames after 61 ms of that | 80 ms |

**Fix.** A leader that extends a lock sends that block's header behind round 0. The message exists already. A validator that has the header, or fetches nothing, ignores it, also one of 0.6.0.

**Tests.** `round_zero_is_followed_by_the_header_of_its_locked_parent` in `crates/consensus/tests/rules/view_change.rs`, and the seed in `crates/simulator/tests/simulation.rs`.

**Cost.** One header to each peer, in a view that begins above the last commit.
