# Python could send a future payment on an expired receipt

**Found by** a model that wrote none of the code.

**Symptom.** By a reading of the code: a lying node could have a payment that was dated tomorrow paid today.

**Cause.** A payment that is not due is sent if one of its ids is used, and any receipt counted as that proof.

**Fix.** The receipt's claim must be in force.

**Test.** `test_an_expired_receipt_does_not_get_a_future_payment_sent` in `clients/python/tests/test_answers.py`.

**Cost.** None.
