# Python reported its own payment as `SEQUENCE_USED` if `attributes` was a list

**Found by** a model that wrote none of the code.

**Symptom.** A payment with `PaymentDetails(attributes=[...])` settled. The identical call returned `SEQUENCE_USED`.

**Cause.** A list is encoded like a tuple, but the receipt decodes to a tuple, and the two compare as unequal.

**Fix.** `PaymentDetails` converts `attributes` to a tuple. No other compared field is a sequence.

**Test.** `test_repetition_with_a_list_of_attributes_returns_the_first_outcome`.

**Cost.** None.
