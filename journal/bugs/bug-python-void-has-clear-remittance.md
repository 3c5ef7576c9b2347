# The Python client sent the remittance of a `Void` in clear text

**Found by** a model that wrote none of the code.

**Symptom.** `sign_operation` with a `Void` and a remittance signed a transaction that every member could read.

**Cause.** It encrypted only the operations that name a second account.

**Fix.** The payload of a `Void`, an `Accept` or a `Reject` is encrypted to the signer's member.

**Test.** `test_payment_is_readable_at_two_members_and_repeatable_after_a_rotation` in `clients/python/tests/test_payloads.py`.
