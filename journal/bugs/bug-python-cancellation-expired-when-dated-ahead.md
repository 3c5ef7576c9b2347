# Python could not cancel while the log was dated ahead

**Found by** a model that wrote none of the code.

**Symptom.** With the log 300 s ahead of the client's clock, each `cancel_transaction` raised `OutcomeUnknownError`, and the payment then settled.

**Cause.** The cancellation's expiry ignored the timestamps of account proofs, so it had passed when it was signed.

**Fix.** The expiry counts from those timestamps too. A cancellation whose expiry the log has passed is signed once more, as in `send_payment`.

**Test.** `test_cancellation_takes_effect` in `test_dated_ahead.py`.

**Cost.** One account read after a cancellation without effect.
