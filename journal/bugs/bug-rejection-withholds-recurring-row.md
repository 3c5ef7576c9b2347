# A rejected attempt withholds a recurring row

**Found by** a model that wrote none of the code.

**Symptom.** With R = 5, `vatrena pay` paid under the reference `RENT` on day 0, and an equal transfer under it was rejected on day 7. On day 14, an equal row with that `TxId` was `PDNG`, although 2R + 2 is 12.

**Cause.** The [marker that follows a rejected repetition](bug-rejected-repetition-hides-payment.md) is dated at the rejection. This is a regression of that fix.

**Open.** No fix was attempted. As for [the reuse by another transfer](bug-new-marker-withholds-recurring-row.md), the marker would have to state the date of its payment. The row can be paid under a new id.

**Test.** `a_rejected_attempt_does_not_extend_the_withholding_of_a_recurring_row` in `crates/cli/tests/payment_cases/reused_ids.rs` is expected to fail.

**Deleted or renamed since.** `a_rejected_attempt_does_not_extend_the_withholding_of_a_recurring_row`, in 8dd6f8ff.
