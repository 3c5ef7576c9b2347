# A deadline missed an attempt that started during its wait

**Found by** a model that wrote none of the code.

**Symptom.** `pay --deadline` reported `expired` while a concurrent command of the same configuration had a valid attempt, which then settled.

**Cause.** `client.toml.attempts` was read only before sending.

**Fix, tests and cost.** No record of attempts is kept. An expiry is reported only after [a cancellation](bug-retry-expired-then-settles.md).
