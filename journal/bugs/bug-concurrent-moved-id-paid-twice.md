# Concurrent runs with one id as `TxId` and as `InstrId` both paid

**Found by** a model that wrote none of the code. Four random campaigns of concurrent versions under faults paid 4 of 2,750 transfers twice.

**Symptom.** One run had an id as its `TxId` or `payment_id`. Another had an equal transfer with that id as its `InstrId`. Both settled.

**Cause.** The first only read the reservation of that `InstrId`, and the second only read the id. Each read could precede the other run's write.

**Fix.** A row that will be sent reserves its reference within its payee and amount, under a claim that an `InstrId` also takes: [the payer's successor](bug-reserved-reference-hides-legacy-payment.md). The ledger executes one of the two reservations, and only a transaction with the holder's required id is sent.
The reference is that id, so a version with the same reference and another UETR is still decided by the reference. The other row is withheld, and rerunning the holder's file pays the transfer.
Reading the markers of attempts was rejected: they name no transfer, CSV files have none, and both rows could be withheld.

**Limits.** Clients before 0.5.0 reserve no reference. [Single payments](bug-concurrent-pay-moved-id-paid-twice.md) now do. Two concurrent rows with swapped `TxId` and `InstrId` can each obtain one reservation, and are then both withheld.

**Tests.** `an_instruction_id_is_not_paid_while_an_attempt_has_it_as_its_transaction_id` and `an_instruction_id_is_not_paid_while_an_attempt_has_it_as_its_payment_id` in `crates/cli/tests/payment_cases`.
Each records what a real run writes before its payment, and replays that on a second network.

**Cost.** One transaction for each `TxId` and `payment_id`.

**Deleted or renamed since.** `an_instruction_id_is_not_paid_while_an_attempt_has_it_as_its_payment_id`, `an_instruction_id_is_not_paid_while_an_attempt_has_it_as_its_transaction_id`, in 8dd6f8ff.
