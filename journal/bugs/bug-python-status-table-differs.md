# Python and Rust gave one payment different statuses

**Found by** a model that wrote none of the code.

**Symptom.** Python reported a plain payment as settled by an instant one with its id, and a return by one with another reason. It rejected a recall with another reason, which Rust withholds. A cancellation by another customer was `VOIDED`, and `expired` in Rust. If all transactions were denied, the error had no `results`.

**Cause.** The shared vectors had only plain payments, and Python compared no kind.

**Fix.** Python compares the kind, the reason and the original as Rust does, and the vectors cover them.

**Tests.** `test_status_equals_that_of_the_rust_library` on the pairs of `crates/payments/tests/rule/comparisons.rs`, and `test_any_customer_of_the_member_cancels_a_payment_by_its_ids`.

**Cost.** None.
