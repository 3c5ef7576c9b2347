# A proprietary id with the shape of a BIC rejected a payment

**Found by** a model that wrote none of the code.

**Symptom.** `Othr/Id` `HEADOFFICE1` beside the correct BIC yielded `RJCT RC01`.

**Cause.** All ids of an agent were in one list, and their shape decided which were BICs.

**Fix.** The reader records which ids were not stated as a BIC.

**Test.** `a_proprietary_id_with_the_shape_of_a_bic_is_no_bic` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** None.
