# A follower with a slow clock and a detached upstream serves a revoked credential

It broke S5 and A6. It is fixed for followers, and **open** for validators.

**Found by** a model that wrote none of the code, at 43a5a17, as a gap in [an earlier fix](bug-restarted-node-serves-revoked-credential.md).

**Symptom.** A follower's clock is 25 s slow, within its `min_clock_skew_ms`. While it is stopped, its upstream, another follower, gets a few blocks and is then cut off. `credential revoke` returns.
The follower starts, fetches those blocks, and serves the credential. A log that is dated ahead of correct clocks has the same effect.

**Cause.** `HeadHistory::find_time_ms` takes the arrival of a block that is dated ahead for its age. The arrival is only an upper bound on when the block was finalized.
The error is at most the lead of the log over the node's clock, since a state never counts as newer than its timestamp.

**Fix.** A follower with a slow clock receives the same bytes from a detached upstream as one with a correct clock receives from a live one, so no local rule separates them.
A follower now has q validators sign its head over a nonce of its own, as a client does. Its state counts as no newer than the creation of the last nonce whose head it includes, plus `max_clock_skew_ms`, by its monotonic clock.
The earlier conditions still apply, so the proof can only make it refuse. Its requests name no member, and so have their own quota.

**Tests.** `follower_with_a_slow_clock_is_not_current_behind_a_detached_upstream` in `crates/cli/tests/change_guards/timing.rs`, and `block_that_arrives_at_its_timestamp_is_as_old_as_the_last_proven_head` in `crates/api`.

**Cost.** A follower refuses reads while a proof takes longer than about the age limit, or than half of it if the delay is sudden.
Validators' work now grows with the number of followers, by one proof per follower in half of the age limit. In one run of `validator_traffic_does_not_grow_with_200_followers`, they sent 3% more with 200 followers than with 4.

**Open.** A validator proves nothing, so it has the same fault if the log is dated ahead of its clock and it catches up from a peer that is cut off.
A validator that is not current also refuses payments, so the same rule would stop them wherever a bulk round trip exceeds the age limit. Requiring the proof only while the head is dated ahead was not tried.
The expected failure is `validator_is_not_current_behind_a_detached_peer_while_the_log_is_dated_ahead`.

**Closed** in 0.6.0 by [the head proof](../freshness-lease.md).

**Deleted or renamed since.** `block_that_arrives_at_its_timestamp_is_as_old_as_the_last_proven_head`, in 990426f5.
