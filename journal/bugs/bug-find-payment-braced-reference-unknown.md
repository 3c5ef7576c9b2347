# `find_payment` did not find a reference that is a UUID in braces or a URN

**Found by** a model that wrote none of the code.

**Symptom.** After such a payment had settled, `find_payment` raised `OutcomeUnknownError`. A repetition that added the UUID as its UETR was unknown too, in Python and in `vatrena pay`.

**Cause.** The payment reserves its UUID as a UETR. Readers took that reservation for the trace of a withheld version.

**Fix.** If the reservation of a UETR names the caller's reference, and that reference spells the UETR, the use of the reference decides.

**Tests.** `test_the_reservation_of_its_uetr_does_not_hide_a_settled_reference` in `clients/python/tests/test_instruction_ids.py`.

**Cost.** One more read in that case.

**Deleted or renamed since.** `test_the_reservation_of_its_uetr_does_not_hide_a_settled_reference`, in 5eb76d6a.
