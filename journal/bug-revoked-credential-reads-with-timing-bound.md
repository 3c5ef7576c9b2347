# With `min_clock_skew_ms`, a revoked credential read after `credential revoke` had returned

**Found by** a model that wrote none of the code. No release has this bug.

**Symptom.** With `min_clock_skew_ms = 30000`, a follower without its upstream served a revoked credential for 55 s after the command had returned. That breaks S5.

**Cause.** The node's age limit followed the lower bounds of `node.toml`, while the client's wait follows the network's parameters.

**Fix.** The age limit follows the network's parameters alone.

**Test.** No test revokes a credential under the setting. `node_with_a_fast_clock_is_current_under_a_lower_bound_on_the_skew` is an expected failure, and so fails the suite if the limit follows the setting.

**Cost.** [The recovery with `min_clock_skew_ms`](bug-clock-skew-recovery-refused.md) can need a workaround.
