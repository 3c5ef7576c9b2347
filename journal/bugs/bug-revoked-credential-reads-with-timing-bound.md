# With `min_clock_skew_ms`, a revoked credential read after `credential revoke` had returned

**Found by** a model that wrote none of the code. No release has this bug.

**Symptom.** With `min_clock_skew_ms = 30000`, a follower without its upstream served a revoked credential for 55 s after the command had returned. That breaks S5.

**Cause.** The node's age limit followed the lower bounds of `node.toml`, while the client's wait follows the network's parameters.

**Fix.** The age limit follows the network's parameters alone.

**Test.** No test revokes a credential under the setting. `lower_bound_on_the_skew_does_not_extend_the_age_limit_of_reads` fails if the limit follows the setting.

**Cost.** During [the recovery with `min_clock_skew_ms`](bug-clock-skew-recovery-refused.md), a node with a fast clock refuses reads.

**Deleted or renamed since.** `lower_bound_on_the_skew_does_not_extend_the_age_limit_of_reads`, in 990426f5.
