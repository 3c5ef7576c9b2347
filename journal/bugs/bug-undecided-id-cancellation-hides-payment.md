# The cancellation of an undecided id hid a payment

**Found by** a model that wrote none of the code.

**Symptom.** `vatrena pay` repeated a payment under its lapsed UETR and the reference of another transfer, and was rejected. A file then paid it again with that UETR as its `TxId`, or reported `RJCT` for the UETR.

**Cause.** `vatrena pay` and Python reserved the marker of an equal transfer only after the ledger had executed and rejected it. After `id_used`, they cancelled the lapsed id without a marker.

**Fix.** Both reserve the marker before they decide the other id. They then find it, and report the repetition as unknown. As after [other rejections](bug-rejected-repetition-hides-payment.md), a failed reservation leaves no marker.

**Tests.** `a_repetition_with_a_used_reference_does_not_hide_the_payment` in `crates/cli/tests/payment_cases/reused_ids.rs`, and the same in Python.

**Cost.** One commit for the marker, which is [dated at the repetition](bug-rejection-withholds-recurring-row.md).

**Deleted or renamed since.** `a_repetition_with_a_used_reference_does_not_hide_the_payment`, in 8dd6f8ff.
