# A withheld version with a past date renewed no id

**Found by** a model that wrote none of the code.

**Symptom.** Its `TxId` was paid four days later, under a retention of five days.

**Cause.** An id was renewed only if it had lapsed for the row's own date.

**Fix.** A withheld row reserves under today's date, and renews each id, and its `InstrId`, that has lapsed for today.

**Tests.** `a_withheld_version_with_a_past_date_renews_its_ids` in `crates/cli/tests/payment_cases`.

**Cost.** Two more reads for each id of such a row. A file with one reserves its `InstrId`s a second time.

**Deleted or renamed since.** `a_withheld_version_with_a_past_date_renews_its_ids`, in 8dd6f8ff.
