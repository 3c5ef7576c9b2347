# `pay` stopped at a forgotten reservation, and paid twice

**Found by** a model that wrote none of the code.

**Symptom.** With R = 5, a row with the `InstrId` X was rejected on day 0. On day 9 it settled under a new UETR and the date of day 6. On day 13, `vatrena pay --reference X` settled too. Python did the same.

**Cause.** The ledger had forgotten the first reservation of the chain that leads to the payment.

**Fix.** A single payment also reads the marker of each of its ids within the payer, the payee and the amount, and is withheld while that is in force.

**Open.** A file that is killed between a payment and its markers leaves none until it is rerun. Once the first reservation is forgotten, no claim that is derived from the `InstrId` leads to that payment.
So a fix must write before the payment. The existing marker cannot be moved there, since it would withhold the correction of a rejected row, and cannot be replaced while it is in force. A new kind of claim was not attempted.

**Tests.** `a_command_finds_a_paid_instruction_id_whose_first_reservation_is_forgotten` in `crates/cli/tests/payment_cases`. `test_a_paid_instruction_id_is_found_after_its_first_reservation_has_lapsed` in `clients/python/tests/test_instruction_ids.py`.

**Cost.** With retention, one more read for each id of a single payment.

**Expected failure.** `a_command_does_not_repeat_a_row_whose_run_was_killed_before_its_markers` replays a run up to its payment, after which `vatrena pay` pays again.

**Deleted or renamed since.** `a_command_does_not_repeat_a_row_whose_run_was_killed_before_its_markers`, `a_command_finds_a_paid_instruction_id_whose_first_reservation_is_forgotten`, in 8dd6f8ff; `test_a_paid_instruction_id_is_found_after_its_first_reservation_has_lapsed`, in 5eb76d6a.
