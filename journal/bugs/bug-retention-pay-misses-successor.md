# With retention, `pay` repeated a transfer that a file had paid one day earlier

**Found by** a model that wrote none of the code.

**Symptom.** A row with the `InstrId` X was rejected for funds, and settled under a new UETR R + 1 days later. On the next day, `vatrena pay --reference X` and Python's `send_payment` paid it again.

**Cause.** The second row could not renew the reservations of X, which were still in force, and held only their successor. A single payment took the lapsed reservation for the end of the chain.

**Fix.** A single payment follows lapsed reservations. It is withheld if a successor is in force, or if a holder's id leads to an equal payment.

**Tests.** `a_command_finds_a_paid_instruction_id_whose_first_reservation_has_lapsed` in `crates/cli/tests/payment_cases`, and `test_a_paid_instruction_id_is_found_after_its_first_reservation_has_lapsed` in `clients/python/tests/test_instruction_ids.py`.

**Cost.** With retention, one more read for a payment with a reference, and up to three for each earlier holder.

**Deleted or renamed since.** `a_command_finds_a_paid_instruction_id_whose_first_reservation_has_lapsed`, in 8dd6f8ff; `test_a_paid_instruction_id_is_found_after_its_first_reservation_has_lapsed`, in 5eb76d6a.
