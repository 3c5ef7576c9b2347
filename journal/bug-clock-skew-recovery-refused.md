# The recovery with `min_clock_skew_ms` cannot make its change (open)

**Found by** two models that wrote none of the code. No release has this bug.

**Symptom.** Blocks are finalized again, but under a leader with a slow clock the other validators are not current, so `change submit` finds no quorum.

**Cause.** The lower bounds of `node.toml` do not apply to the API's age limit, which uses the genesis values.

**Attempt.** The API used the same bounds. Admission still does, but the longer age limit [let a revoked credential read](bug-revoked-credential-reads-with-timing-bound.md), so that part is reverted.
A fix must make the clients' wait after a revocation follow the nodes' limit.

**Workaround.** Correct the clocks, or restart the leader until the validator with the fastest clock leads.

**Test.** `node_with_a_fast_clock_is_current_under_a_lower_bound_on_the_skew` in `crates/cli/tests/change_guards/timing.rs`, an expected failure.
