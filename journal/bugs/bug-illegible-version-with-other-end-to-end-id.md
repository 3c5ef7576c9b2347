# An illegible version that keeps only its `InstrId` is `RJCT`

**Open.** **Found by** a model that worked on the code.

**Symptom.** A pacs.008 transaction with an `InstrId` and a `TxId` settles. It is resent with that `InstrId`, another `TxId`, another `EndToEndId` and the amount `1,00`, and is `RJCT`. With a valid amount it is withheld. No money moves twice.

**Cause.** An `InstrId` is reserved only within its `EndToEndId`, and within its payee and amount. Neither reference can be derived from such a row. A fix needs a marker for the `InstrId` alone.

**Test.** The expected failure `an_illegible_version_with_another_end_to_end_id_is_not_rejected` in `crates/cli/tests/payment_cases`.

**Deleted or renamed since.** `an_illegible_version_with_another_end_to_end_id_is_not_rejected`, in 8dd6f8ff.
