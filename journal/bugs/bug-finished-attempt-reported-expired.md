# A deadline reported "expired" after a concurrent attempt had settled

**Found by** a model that wrote none of the code. No release has this bug in this form.

**Symptom.** `pay --deadline` exited with 3 after a second command of the same configuration had printed `settled`.

**Cause.** The record of an attempt was deleted at its outcome, and read only after the absence had arrived.

**Fix, tests and cost** are those of [the cancellation](bug-retry-expired-then-settles.md), which replaced that record.
