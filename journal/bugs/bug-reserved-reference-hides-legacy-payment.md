# The reservation of a reference hid a payment of version 0.4.0

**Found by** a model that wrote none of the code.

**Symptom.** A run with the `payment_id` X timed out after its reservation. Version 0.4.0 then paid an equal transfer with the `InstrId` X. The rerun paid it again.

**Cause.** The reference took the claim that 0.4.0 reserves for an `InstrId` within its payee and amount. That version continues if the claim exists, so it left no trace. The rerun took its own reservation as proof that no other version was sent.

**Fix.** A reference only reads that claim, and reserves its successor, which is derived from the payer. An `InstrId` reserves both, so the successor decides between concurrent runs. That holds for files, for a `TxId` that equals the `InstrId`, for `vatrena pay` and for `send_payment`.
A row that takes the first claim and loses the successor does not withhold the winner, unless its own id is paid. [A related case](bug-reserved-instrid-hides-legacy-payment.md) is open.

**Tests.** `a_reserved_payment_id_does_not_hide_a_payment_of_version_0_4_0`, the two tests after it, and `a_reserved_reference_does_not_hide_an_instruction_id_that_is_added_to_a_payment` in `crates/cli/tests/payment_cases`. In Python, `test_a_repetition_after_a_timeout_reads_the_reservation_of_an_instruction_id`.

**Cost.** One read for each reference. Without retention, one more transaction for each `InstrId` that differs from its `TxId`.
On a busy machine with four nodes on loopback, 20,000 rows with a `payment_id` took 9.4 and 11.3 s after the commit with this fix and several others (e6ad4e9), 1.6 and 2.0 s before it, and 0.6 and 0.7 s with version 0.4.0.
As pacs.008 with a `TxId` that equals the `InstrId`, they took 14.4 and 16.6 s, against 2.5 s and 1.6 s.

**Deleted or renamed since.** `a_reserved_payment_id_does_not_hide_a_payment_of_version_0_4_0`, `a_reserved_reference_does_not_hide_an_instruction_id_that_is_added_to_a_payment`, in 8dd6f8ff; `test_a_repetition_after_a_timeout_reads_the_reservation_of_an_instruction_id`, in 5eb76d6a.
