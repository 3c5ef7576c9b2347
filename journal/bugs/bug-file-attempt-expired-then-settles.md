# A deadline was final although a row of a payment file was valid

**Found by** a model that wrote none of the code.

**Symptom.** A row ended as unknown, and `pay --deadline` repeated it and reported `expired`. The delayed row then settled.

**Cause.** Only single commands recorded their attempts.

**Fix, tests and cost.** No record of attempts is kept. An expiry is reported only after [a cancellation](bug-retry-expired-then-settles.md).
