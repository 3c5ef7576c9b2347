# Python reported a settled defunding or return as cancelled

**Found by** a model that wrote none of the code.

**Symptom.** `cancel_transaction` raised `ExpiredError` for a `Defund` that had settled, and for a `Return` that settled afterwards. It cancelled an unrelated payment with the same reference instead.

**Cause.** The `Void` did not copy the namespace of the ids.

**Fix.** It copies the namespace. The shared vectors have the cancellation of each kind of payment.

**Tests.** `test_cancellation_claims_the_ids_of_its_own_kind_of_operation` and `test_cancellation_equals_that_of_the_rust_library`.

**Cost.** None.
