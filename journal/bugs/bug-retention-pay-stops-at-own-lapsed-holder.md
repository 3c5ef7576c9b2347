# `pay` stopped at its own lapsed reservation, and paid twice

**Found by** a model that wrote none of the code.

**Symptom.** `vatrena pay --reference X` and a row with the `InstrId` X were rejected for funds. R + 1 days later the row settled under a new UETR, and on the next day so did the command. Python did the same.

**Cause.** A single payment took its own reservation for the end of the chain of holders.

**Fix.** It follows that reservation's successors.

**Tests.** `a_command_finds_a_paid_instruction_id_after_its_own_lapsed_reservation` in `crates/cli/tests/payment_cases`. `test_a_paid_instruction_id_is_found_after_its_first_reservation_has_lapsed` in `clients/python/tests/test_instruction_ids.py`.

**Cost.** With retention, one more read for a payment that has been attempted before.

**Deleted or renamed since.** `a_command_finds_a_paid_instruction_id_after_its_own_lapsed_reservation`, in 8dd6f8ff; `test_a_paid_instruction_id_is_found_after_its_first_reservation_has_lapsed`, in 5eb76d6a.
