# A payment with two ids was rejected, and then settled under one

**Found by** a model that wrote none of the code. Its script was lost, so the tests are a reconstruction.

**Symptom.** An attempt with only a UETR was delayed. A repetition with that UETR and a reference was finally rejected, because of an earlier use of the reference. The delayed attempt then settled.
Also, a payment whose two ids had been cancelled separately stayed unknown for ever.

**Cause.** The use of one id counted as the end of every attempt. The clients looked the other id up, but its absence holds only for the moment.
[The fix for cancellations](bug-partly-cancelled-ids-reported-expired.md) reported unknown without looking at the other id.

**Fix.** Before `pay`, `send_payment` and `cancel_transaction` report such a rejection, they cancel each id that the receipt lacks. If an attempt has come first, they report it. If the cancellation is not confirmed, the outcome is unknown.
A repetition that meets that cancellation reports the reason under the other id. Reporting unknown instead would have left `id_used` and a deadline without a final outcome.
That cancellation has its own remittance. With that of a deadline, `pay-file` reported later rows as expired or withheld them, and both tests of `id_model.rs` failed.

**Tests.** `no_attempt_with_one_id_settles_after_a_rejection_under_the_other` in `crates/cli/tests/attempts.rs` and in Python's `test_cancellation.py`, and `payment_with_separately_cancelled_ids_has_expired`.
They replace the assertions of `cancellation_of_one_of_two_ids_yields_unknown` on `pay` and Python, which required the unknown outcome.

**Cost.** One more transaction and a second round of lookups for such a rejection. A new attempt must replace both ids; keeping the unused one used to work.

**Deleted or renamed since.** `cancellation_of_one_of_two_ids_yields_unknown`, in ad8ae7f2; `no_attempt_with_one_id_settles_after_a_rejection_under_the_other`, `payment_with_separately_cancelled_ids_has_expired`, in 658abfb4.
