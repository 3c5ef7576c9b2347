# `find_payment` returned `None` for a reserved UETR

**Found by** a model that wrote none of the code.

**Symptom.** A row settled with a UUID as its `InstrId`. Python's `find_payment` with that text returned `None`.

**Cause.** It skipped the reservation of the UETR even if the reference had no receipt.

**Fix.** It falls back to the reservation, and so raises `OutcomeUnknownError`.

**Tests.** `test_a_uetr_that_is_reserved_for_an_instruction_id_is_not_unused` in `clients/python/tests/test_instruction_ids.py`.

**Cost.** None.

**Deleted or renamed since.** `test_a_uetr_that_is_reserved_for_an_instruction_id_is_not_unused`, in 5eb76d6a.
