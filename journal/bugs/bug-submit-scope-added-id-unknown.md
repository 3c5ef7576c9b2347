# With only the scope `submit`, a repetition with an added id was settled once and then unknown

**Found by** a model that wrote none of the code. 0.4.0 has the bug too.

**Symptom.** A payment with a reference settled. A repetition that added a UETR reported that outcome, and the same command then exited with 4.

**Cause.** The first repetition reserved the UETR, and the ledger answered the second with that reservation. The lookup of the payment that it names had no proof of the payer's key, so it was denied.

**Fix.** `pay`, `send_payment` and `cancel_transaction` repeat that lookup with the proof. A repetition whose other id conflicts with that payment's stays unknown.

**Tests.** `submit_scope_resolves_an_added_id` in `crates/cli/tests/attempts.rs` and in Python's `test_cancellation.py`.

**Cost.** One more lookup in that case.

**Deleted or renamed since.** `submit_scope_resolves_an_added_id`, in 658abfb4.
