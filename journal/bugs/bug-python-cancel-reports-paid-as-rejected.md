# Python's `cancel_transaction` returned a rejection for a settled payment

**Found by** a model that wrote none of the code.

**Symptom.** An attempt with only a reference settled. `cancel_transaction` for a version with that reference and a UETR returned `ID_USED`, so a program would pay again. The UETR also stayed unused.

**Cause.** It compared the receipt with the transaction, ids included, and skipped the reconciliation of `send_payment`. Its test asserted only the receipt's id.

**Fix.** Both end in `_decide_ids`. It returns the settled payment and reserves the added id, or raises `OutcomeUnknownError` for an equal transfer with other details.
`pay` already reconciles after a cancellation. The Rust library only signs one, and returns that transaction's own outcome with the receipt; docs/ledger.md now says to read it.

**Tests.** In `test_cancellation.py`: `test_cancellation_returns_the_receipt_of_an_attempt_with_the_other_id`, `test_cancellation_reserves_the_id_that_a_settled_attempt_lacks` and `test_cancellation_is_unknown_after_an_equal_transfer_with_other_details`.

**Cost.** The cancellation of a payment with ids makes the lookups of `send_payment`, and is unknown if they fail.

**Deleted or renamed since.** `test_cancellation_reserves_the_id_that_a_settled_attempt_lacks`, `test_cancellation_returns_the_receipt_of_an_attempt_with_the_other_id`, in 5eb76d6a.
