# A copied state file made a payment with a deadline expire

**Found by** a model that wrote none of the code.

**Symptom.** `pay --deadline 20s` was silent for 20 s on a healthy network, and then reported `expired`.

**Cause.** The copy generated a sequence that its original had skipped. The command looked for that only after the deadline, and signed the next sequence with a deadline that had passed.

**Fix.** It proves the retirement as soon as a validator reports it, and waits for the deadline only otherwise.

**Python** generates no sequence. If its caller passed a retired one, the outcome stayed unknown, which [has since been fixed](bug-python-skipped-sequence-is-unknown.md).

**Tests.** `skipped_sequence_does_not_wait_for_the_deadline` in `crates/cli/tests/attempts.rs`.

**Cost.** None.
