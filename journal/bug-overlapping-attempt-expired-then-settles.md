# A deadline missed an attempt that started during its wait

**Found by** a model that wrote none of the code.

**Symptom.** `pay --deadline` reported `expired` while a concurrent command of the same configuration had a valid attempt, which then settled.

**Cause.** `client.toml.attempts` was read only before sending.

**Fix.** The file is read again once the expiry is proven. If that read fails, the outcome is unknown.

**Test.** `deadline_is_not_final_after_an_attempt_that_starts_during_its_wait` in `crates/cli/tests/attempts.rs`.

**Cost.** One file read for each expired deadline.
