# Python refused a payment with an id from a payer written `=NAME`

**Found by** a model that wrote none of the code.

**Symptom.** `send_payment` raised `FormatError` for an account that is named like an IBAN with hyphens.

**Cause.** The lookups and reservations of its ids normalized the payer's name a second time.

**Fix.** They take it verbatim.

**Test.** `test_a_payer_whose_name_is_verbatim_pays_with_an_id`.

**Cost.** None.

**Deleted or renamed since.** `test_a_payer_whose_name_is_verbatim_pays_with_an_id`, in 5eb76d6a.
