# `cancel_transaction` reported a revocation before it was in force

**Found by** a model that wrote none of the code, by reading it.

**Symptom.** Python's `cancel_transaction` of a revocation that had just settled returned that settlement at once, while a lagging node could still accept the credential.

**Cause.** The revocation delay was applied to the outcome of the cancellation, `sequence_used`, and not to the outcome that the call returns.

**Fix.** The call waits for the returned settlement. The Rust library derives the delay from the receipt, and is not affected.

**Test.** `test_cancellation_of_a_settled_revocation_waits_for_the_delay` in `clients/python/tests/test_credentials.py`.

**Cost.** Such a call takes the revocation delay.
