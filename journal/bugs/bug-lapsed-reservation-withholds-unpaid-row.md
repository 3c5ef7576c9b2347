# A lapsed reservation withheld an unpaid row

**Found by** a model that wrote none of the code.

**Symptom.** With retention, a row was rejected, or its run ended after the reservation. R + 2 days later, the row was `PDNG` under the current date, although nothing was paid.

**Cause.** A lapsed reservation was taken for a payment, without a lookup of its holder's id.

**Fix.** The row follows the holders, and is withheld unless each is proven unpaid. A holder's id must have a use that is no version and can hide none, or be unused and also the row's own id.
An unused id that the row lacks still withholds it, since an attempt under a later date may be valid. Resending the holder pays that transfer.

**Tests.** `the_lapsed_reservation_of_a_rejected_row_does_not_withhold_it` and `the_lapsed_reservation_of_an_unsent_row_does_not_withhold_it` in `crates/cli/tests/payment_cases`. `the_lapsed_reservation_of_a_paid_reference_withholds_it_after_its_reuse` checks the limit of the proof.

**Cost.** Up to four reads for each holder of a lapsed reservation.

**Deleted or renamed since.** `the_lapsed_reservation_of_a_paid_reference_withholds_it_after_its_reuse`, `the_lapsed_reservation_of_a_rejected_row_does_not_withhold_it`, `the_lapsed_reservation_of_an_unsent_row_does_not_withhold_it`, in 8dd6f8ff.
