# Python's `find_payment` was denied a reference of 32 hexadecimal digits

**Found by** a model that wrote none of the code.

**Symptom.** The payee's bank got `AccessDeniedError` for its own credit.

**Cause.** The text was first tried as a UETR, and that denial ended the call.

**Fix.** Every form is tried. A denial is raised only if none has a receipt.

**Test.** `test_payees_member_finds_a_reference_that_looks_like_a_uuid` in `clients/python/tests/test_lookups.py`.

**Cost.** None.
