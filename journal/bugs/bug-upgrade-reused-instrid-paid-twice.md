# An `InstrId` that equalled a reused `TxId` was paid again after the upgrade

**Found by** a model that wrote none of the code.

**Symptom.** Version 0.4.0 paid a transaction whose `InstrId` and `TxId` were a daily counter. Resent with the same `InstrId` and a new `TxId`, it was paid again.

**Cause.** The `InstrId` was looked up only as a reference, which an earlier day's transfer had.

**Fix.** Its marker, which that version reserved for the transfer, is looked up too.

**Tests.** `the_instruction_id_of_what_version_0_4_0_paid_under_a_reused_id_is_not_paid_again` in `crates/cli/tests/payment_cases`.

**Cost.** One more read for an `InstrId` that is used as a reference, and for each one on a network that forgets ids.

**Deleted or renamed since.** `the_instruction_id_of_what_version_0_4_0_paid_under_a_reused_id_is_not_paid_again`, in 8dd6f8ff.
