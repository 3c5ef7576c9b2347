# A resending got its status without renewing its ids

**Found by** a model that wrote none of the code.

**Symptom.** With an id window of W days, a payment was resent on a later day, and reported as settled. Its ids still ended W days after the first sending, so a resending under a new date was paid again.

**Cause.** No answer showed whether the ledger had seen the resending. A Byzantine validator could answer from its log, and the ledger ignored stored bytes that had expired.

**Fix.** Under protocol version 3, the answer [has the receipt of the renewal](../claim-renewal.md#proving-the-renewal), or counts only from f + 1 validators. An expired transaction renews its ids if all are used.

**Test.** `a_resending_renews_its_ids_although_one_validator_answers_from_the_log` in `crates/client/tests/client/payment_ids.rs`, and `test_expired_transaction_renews_its_ids` in `clients/python/tests/test_answers.py`.

**Cost.** A second receipt in each such answer. Under version 2 the bug remains.
