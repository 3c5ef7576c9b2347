# The reservation of a lapsed UETR hid its payment

**Found by** a model that wrote none of the code.

**Symptom.** With retention, `vatrena pay` or version 0.4.0 paid a UETR. R + 2 days later, another transfer had that UUID as its `TxId`. A resending of the first was `RJCT` under its UETR, and paid again with the UUID as its `TxId`.

**Cause.** The second transfer [reserves the lapsed UETR](bug-lapsed-uuid-paid-twice.md), and lookups return only the newest use. That assumed that every payment has markers, which only files of this version write.

**Fix.** Before a row reserves a lapsed UETR, it reserves the marker of that UETR for the settled transfer that has it, or that its reservation names. Every client already reads that marker when another transfer has the UETR.
A payment that itself reuses a lapsed id still hides an earlier one without markers.

**Tests.** `the_reservation_of_a_lapsed_uetr_does_not_hide_its_payment` in `crates/cli/tests/payment_cases`.

**Cost.** One more transaction for such a row. The earlier transfer stays withheld for as long as the new reservation lasts, also in `vatrena pay`.

**Deleted or renamed since.** `the_reservation_of_a_lapsed_uetr_does_not_hide_its_payment`, in 8dd6f8ff.
