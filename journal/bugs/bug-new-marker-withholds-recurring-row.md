# A recurring row is withheld after 2R + 2 days

**Found by** a model that wrote none of the code.

**Symptom.** With R = 5, `vatrena pay` paid under the reference `RENT` on day 0, and another amount under it on day 7. On day 18, a row with the first amount and that `TxId` was `PDNG`, although 2R + 2 is 12.

**Cause.** The [marker that precedes the reuse of a lapsed id](bug-reused-lapsed-id-hides-unmarked-payment.md) is dated at the reuse, and files honor it for another 2R + 2 days. This is a regression of that fix.

**Open.** No fix was attempted. The marker would have to state the date of its payment, and every reader compare it. The row can be paid under a new id.

**Test.** `the_reuse_of_a_reference_does_not_extend_the_withholding_of_a_recurring_row` in `crates/cli/tests/payment_cases/reused_ids.rs` is expected to fail.

**Deleted or renamed since.** `the_reuse_of_a_reference_does_not_extend_the_withholding_of_a_recurring_row`, in 8dd6f8ff.
