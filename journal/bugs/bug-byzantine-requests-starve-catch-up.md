# Beside Byzantine validators, one pause of a correct one halved the ledger

**Found by** a model that wrote none of the code.

**Symptom.** With 6 of 13 validators Byzantine, a pause of 5 s cut the ledger from 7 to under 4 MB/s, still 30 s after the validator was current. On 64 hosts, laggards with idle cores fetched 1 to 15 MB/s.

**Cause.** There were five; see [the decision](../catch-up-under-load.md).

1. No starving validator recovered while many reported lag, which Byzantine ones always can.
2. Requests for headers were admitted first, from the budget of the answers with batches.
3. Answers for gaps travelled at the priority of catch-up, whose limit can be a quarter of the live rate.
4. With f liars and one laggard, no quorum reported a block, so the windows drained at 1/64 of the link rate.
5. While many reported lag, requests for old blocks were hedged, and declined after 40 ms in any order.

**Fix.** Each validator recovers by its own height. Batches and the other protocols have a budget each. A laggard gets up to twice the ledger's rate at live priority, and a reserve at each source. A block leaves the windows once this node and half of a quorum have it. A request for an old block waits at one source, which answers the oldest first.

**Test.** In `crates/lanes/tests/lagging.rs`, by cause: `rate_under_attack_returns_after_a_correct_validator_has_caught_up` (57% of the load before), `requests_for_headers_do_not_take_the_budget_of_a_catch_up` (7.9 s before, 4.0 now), `oldest_gap_is_not_bound_by_the_catch_up_limit` (over 40 s before, under 8 now) and `ledger_keeps_its_rate_while_a_validator_catches_up_beside_f_liars`. The fifth has `validators_on_loaded_hosts_catch_up_beside_a_mixed_attack` in `mixed_attack.rs`.

**Cost.** Validators that request without pause get their reserve too: together up to the ledger's rate, while the uplink has room. They can have their answers sent at live priority.
