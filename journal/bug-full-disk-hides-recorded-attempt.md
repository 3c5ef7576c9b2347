# With a full disk, a deadline ignored a recorded attempt

**Found by** a model that wrote none of the code.

**Symptom.** `pay --deadline` reported `expired` although `client.toml.attempts` listed a valid attempt, which then settled.

**Cause.** The latest expiry was the result of an update, and was discarded when the write failed.

**Fix.** [The read after the expiry](bug-overlapping-attempt-expired-then-settles.md) needs neither the lock nor a write.
One part is open: an attempt that cannot be recorded is sent with a warning, so a later deadline knows as little of it as of another client's attempt. Refusing it would stop every client with a read-only configuration directory.

**Test.** `deadline_is_not_final_after_a_recorded_attempt_if_the_state_is_unwritable` in `crates/cli/tests/attempts.rs`. The open part has no test of its own.

**Cost.** None.
