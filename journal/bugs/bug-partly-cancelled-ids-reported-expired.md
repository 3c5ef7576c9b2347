# A payment with one cancelled id of two was reported as expired

**Found by** a model that wrote none of the code.

**Symptom.** A reference was cancelled. A repetition with that reference and a UETR reported `expired`. A delayed attempt with only the UETR then settled.

**Cause.** A cancellation with any claim of a payment counted as the cancellation of all its claims.

**Fix.** If the cancellation lacks one of the payment's ids, `pay`, `send_payment` and `cancel_transaction` report an unknown outcome, and name that id. `pay-file` withholds the row (`PDNG`).

[A later fix](bug-rejected-two-ids-then-settles.md) makes the first three cancel that id instead.

**Test.** `row_with_one_cancelled_id_of_two_is_withheld` in `crates/cli/tests/attempts.rs`.

**Cost.** The row stays withheld under both ids, even if each has its own cancellation. A repetition with only the other id gets a final outcome.

**Deleted or renamed since.** `row_with_one_cancelled_id_of_two_is_withheld`, in 658abfb4.
