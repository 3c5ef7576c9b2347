# The recovery with `min_clock_skew_ms` could not make its change

**Found by** two models that wrote none of the code. No release has this bug.

**Symptom.** Blocks were finalized again, but under a leader with a slow clock the other validators were not current, so `change submit` found no quorum.

**Cause.** The lower bounds of `node.toml` applied to consensus alone. The API's age limit and admission used the genesis values.

**Fix.** The API uses the same bounds.

**Test.** `node_with_a_fast_clock_is_current_under_a_lower_bound_on_the_skew` in `crates/cli/tests/change_guards/timing.rs`.

**Cost.** Until the change, a lagging node accepts a revoked credential for longer than clients wait, since they know only the genesis values. That wait presumes the very bounds that the network does not meet.
