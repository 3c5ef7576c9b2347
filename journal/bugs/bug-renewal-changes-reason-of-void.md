# The reason of an invalid payment changed after a renewal

**Found by** a model that wrote none of the code.

**Symptom.** Once only its resending kept the ids in the window, a pacs.028 got `RJCT AM05` instead of `RJCT CNOR`.

**Cause.** The lookup returned the resending, a duplicate, and compared it with a `Void`, which has no content.

**Fix.** A duplicate with the ids and the date of a `Void` has its status.

**Test.** `a_request_has_the_reason_of_an_invalid_payment_whose_ids_a_resending_has_renewed` in `crates/payments/tests/rule/messages`.

**Cost.** None.
