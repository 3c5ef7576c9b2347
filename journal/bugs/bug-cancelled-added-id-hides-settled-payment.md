# A cancelled id hid the payment that had settled under the other one

**Found by** a model that wrote none of the code.

**Symptom.** A payment with a reference settled. A repetition with a UETR and a wrong amount was `id_used`, which cancelled the UETR. The corrected repetition was then unknown for ever.

**Cause.** A regression of [the fix for two ids](bug-rejected-two-ids-then-settles.md). The ledger answered with the UETR's cancellation, and `pay` and `send_payment` took it for another transfer, which makes the settled payment only a possible version.

**Fix.** If the answer is the payer's own cancellation of one id, they look the other id up, and classify a version under it as if the ledger had answered with that.

**Tests.** `cancellation_of_an_added_id_does_not_hide_the_settled_payment` in `crates/cli/tests/attempts.rs` and in Python's `test_cancellation.py`.

**Cost.** One more lookup in that case. A repetition with only the cancelled id is unknown.

**Deleted or renamed since.** `cancellation_of_an_added_id_does_not_hide_the_settled_payment`, in 658abfb4.
