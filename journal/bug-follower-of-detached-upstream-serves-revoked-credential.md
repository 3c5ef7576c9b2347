# A follower with a slow clock and a detached upstream serves a revoked credential

**Open.** It breaks S5 and A6.

**Found by** a model that wrote none of the code, at 43a5a17, as a gap in [an earlier fix](bug-restarted-node-serves-revoked-credential.md).

**Symptom.** A follower's clock is 25 s slow, within its `min_clock_skew_ms`. While it is stopped, its upstream, another follower, gets a few blocks and is then cut off. `credential revoke` returns.
The follower starts, fetches those blocks, and serves the credential. A log that is dated ahead of correct clocks has the same effect.

**Cause.** `HeadHistory::find_time_ms` takes the arrival of a block that is dated ahead for its age. The arrival is only an upper bound on when the block was finalized.
The error is at most the lead of the log over the node's clock, since a state never counts as newer than its timestamp.

**Why it is open.** A follower with a slow clock receives the same bytes from a detached upstream as a follower with a correct clock receives from a live one, so no local rule separates them.

| Option | Objection |
|---|---|
| Never count a block that is dated ahead | A node with a slow clock, or every node of a log that is dated ahead, would answer late or not at all. A block that arrives after its date would still count |
| Ask the upstream whether it is current | An upstream is not trusted, and may have the same clock |
| Prove the current height over a nonce while the head is dated ahead | A block that arrives after its date by the slow clock would still count |
| Always prove the current height, once per age limit | This is the complete fix. It makes every read at every node depend on the assertion threads of q validators, needs a quota that belongs to no member, and must work during a change |

None was implemented.

**Test.** `follower_with_a_slow_clock_is_not_current_behind_a_detached_upstream` in `crates/cli/tests/change_guards/timing.rs`, an expected failure.
