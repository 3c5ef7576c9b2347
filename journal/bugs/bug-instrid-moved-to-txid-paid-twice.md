# A paid `InstrId` was paid again as a `TxId` or `payment_id`

**Found by** a model that wrote none of the code.

**Symptom.** A transaction with an `InstrId` and a UETR was paid. An equal transfer with that `InstrId` as its `TxId`, `payment_id` or `--reference` was paid too.

**Cause.** Only rows with an `InstrId` read the reservation of one.

**Fix.** `pay-file` also reads it under each row's reference. To spare large files that read, a payer is marked on the ledger before its first such reservation. Version 0.4.0 marked none, so an unmarked payer is skipped only once its whole feed has shown no reservation, which a second marker records. A network that forgets ids checks every row.

`pay` and Python's `send_payment` read it before every payment with a reference, with the payer's key as authorization. The ledger cannot decide this without a read: if the file consumed the `InstrId` itself, other transfers could not have it as their `TxId`.

**Limits.** The two markers [missed a client of 0.4.0](bug-old-client-instrid-after-feed-check.md) and are removed, so every row is checked. Two concurrent runs [could each miss the other](bug-concurrent-moved-id-paid-twice.md), so a file now reserves instead of reading.

**Tests.** `an_instruction_id_that_is_resent_as_a_transaction_id_is_not_paid_again`, `an_instruction_id_that_version_0_4_0_sent_is_not_paid_again_as_a_payment_id` and `an_instruction_id_that_is_resent_as_the_reference_of_pay_is_not_paid_again` in `crates/cli/tests/payment_cases`, and `clients/python/tests/test_instruction_ids.py`.

**Cost.** One read for each row with a reference. One read for each single payment with a reference, or two with retention; if it fails, the payment is not sent.

**Deleted or renamed since.** `an_instruction_id_that_is_resent_as_a_transaction_id_is_not_paid_again`, `an_instruction_id_that_is_resent_as_the_reference_of_pay_is_not_paid_again`, `an_instruction_id_that_version_0_4_0_sent_is_not_paid_again_as_a_payment_id`, in 8dd6f8ff.
