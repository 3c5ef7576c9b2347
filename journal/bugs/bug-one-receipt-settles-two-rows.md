# One receipt settled two rows

**Found by** a model that wrote none of the code.

**Symptom.** Two equal transfers had one `InstrId`, and the first was paid. With a `TxId` added to each, both were `ACSC`.

**Cause.** The file was checked only for repeated claims, but rows with different claims can resolve to one receipt.

**Fix.** Each final status names its transaction. After all lookups and submissions, one row keeps a shared receipt, and the others are withheld. Their ids are reserved as unconfirmed, so they stay withheld in any order and alone.

**Tests.** `a_receipt_that_is_found_by_an_instruction_id_settles_one_row` in `crates/cli/tests/payment_cases`.

**Cost.** A digest in each status, and one sort of the settled rows.

**Deleted or renamed since.** `a_receipt_that_is_found_by_an_instruction_id_settles_one_row`, in 8dd6f8ff.
