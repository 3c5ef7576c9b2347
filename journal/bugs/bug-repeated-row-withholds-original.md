# A repeated row withheld its original

**Found by** a model that wrote none of the code.

**Symptom.** A row had a `TxId`. A later equal row of its file had it as its `TxId` and `InstrId`, and a UETR. Both were withheld in every run.

**Cause.** The later row was withheld, and reserved its `InstrId` under its own UETR. The first row lacked that UETR, so the reservation withheld it.

**Fix.** If an equal unsent row has that `InstrId` as its reference, the reservation names that reference.

**Test.** `a_repeated_row_with_the_transaction_id_as_its_instruction_id_does_not_block_its_original` in `crates/cli/tests/payment_cases`.

**Cost.** No read or transaction.

**Deleted or renamed since.** `a_repeated_row_with_the_transaction_id_as_its_instruction_id_does_not_block_its_original`, in 8dd6f8ff.
