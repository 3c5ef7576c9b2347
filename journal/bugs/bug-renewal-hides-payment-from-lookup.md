# With retention, a withheld resending hid the payment from `lookup`

**Found by** a model that wrote none of the code.

**Symptom.** After a resending under a later date, `lookup` reported the id as reserved, and advised looking up that same id.

**Cause.** The withheld row renewed its lapsed id by a reservation, and lookups return only the newest use.

**Fix.** It reserves the id's marker within its transfer, which files, `pay` and Python read.

**Test.** `a_withheld_resending_does_not_hide_the_payment_from_lookups` in `crates/cli/tests/payment_cases`.

**Cost.** With retention, up to two more reads for each id of a withheld row.

**Deleted or renamed since.** `a_withheld_resending_does_not_hide_the_payment_from_lookups`, in 8dd6f8ff.
