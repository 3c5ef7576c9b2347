# With `min_clock_skew_ms`, a node with a slow clock served a revoked credential

**Found by** a model that wrote none of the code. No release has this bug.

**Symptom.** With `min_clock_skew_ms = 30000` and a clock 25 s behind, a follower without its upstream served a revoked credential for 23 s after `credential revoke` had returned. That breaks S5.

**Cause.** [The earlier fix](bug-revoked-credential-reads-with-timing-bound.md) corrected the age limit, but the setting still determined how far ahead of the node's clock its state may be dated.

**Fix.** That bound follows the network's parameters too.

**Test.** `detached_follower_with_a_slow_clock_refuses_reads_under_a_lower_bound_on_the_skew`.

**Cost.** None is known.
