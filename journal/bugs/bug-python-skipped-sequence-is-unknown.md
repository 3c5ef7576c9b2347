# Python reported a payment under a skipped sequence as unknown

**Found by** a model that wrote none of the code.

**Symptom.** Each attempt raised `OutcomeUnknownError`, although `vatrena pay` proved it rejected.

**Cause.** The client did not tell that report from others without a receipt.

**Fix.** If a quorum reports the sequence as unusable, and a current proof shows that no transaction has it, the call raises `ExpiredError`.

**Test.** `test_payment_under_a_skipped_sequence_is_rejected` in `clients/python/tests/test_attempts.py`.

**Cost.** One lookup.
