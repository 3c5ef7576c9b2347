# With a full disk, a deadline ignored a recorded attempt

**Found by** a model that wrote none of the code.

**Symptom.** `pay --deadline` reported `expired` although `client.toml.attempts` listed a valid attempt, which then settled.

**Cause.** The latest expiry was the result of an update, and was discarded when the write failed.

**Fix, tests and cost.** No record of attempts is kept. An expiry is reported only after [a cancellation](bug-retry-expired-then-settles.md).
