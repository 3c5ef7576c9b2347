# A settled payment was rejected when its repetition added a detail

**Found by** a model that wrote none of the code.

**Symptom.** After `pay --sequence 1` had settled, the same command with `--debtor-name` exited with 3, which means that no money moved. Python's `send_payment` returned `SEQUENCE_USED`.

**Cause.** Only a payment with ids was checked for a settled version with other details.

**Fix.** `pay`, `send_payment` and `cancel_transaction` report an equal transfer that has settled under the sequence as unknown, and name it. Two different, non-empty remittances still identify two payments. The Rust library and `submit_transactions` return the receipt, and leave that comparison to their caller.

**Test.** `settled_sequence_with_other_details_is_unknown` in `crates/cli/tests/attempts.rs` and `clients/python/tests/test_cancellation.py`. `test_repetition_may_omit_details_and_renew_its_approval` asserted the rejection for another debtor name, and now asserts the unknown outcome.

**Cost.** A new, equal payment that reuses a sequence with other details is unknown instead of rejected.
