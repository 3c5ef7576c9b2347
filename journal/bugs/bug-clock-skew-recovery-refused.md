# The recovery with `min_clock_skew_ms` could not make its change

**Found by** two models that wrote none of the code. No release has this bug.

**Symptom.** Blocks are finalized again, but under a leader with a slow clock the other validators are not current, so `change submit` finds no quorum.

**Cause.** The lower bounds of `node.toml` do not apply to the API's age limit, which uses the genesis values.

**Attempt.** The API used the same bounds. Admission still does, but the longer age limit [let a revoked credential read](bug-revoked-credential-reads-with-timing-bound.md), so that part is reverted.

**Fix.** `Readiness.is_caught_up` applies the age limit of the lower bounds, and only `change submit` uses it. Reads keep the network's limit.

**Tests.** `node_with_a_fast_clock_counts_under_a_lower_bound_on_the_skew` and `network_whose_clocks_all_differ_recovers_with_a_lower_bound` in `crates/cli/tests/change_guards/readiness.rs`.
The former expected failure demanded that the node serves reads, which would break S5. `lower_bound_on_the_skew_does_not_extend_the_age_limit_of_reads` asserts the opposite.

**Cost.** Until the change, a node or a client whose clock is ahead of the leader's by more than the age limit still refuses reads, so the commands run on the host with the slowest clock.

**Deleted or renamed since.** `lower_bound_on_the_skew_does_not_extend_the_age_limit_of_reads`, in 990426f5.
