# A creditor bank's pacs.028 got the status of an unrelated payment

**Found by** a model that wrote none of the code.

**Symptom.** A request with only `InstdAgt` got the `RJCT` of the bank's own payment to a third bank, or `NOOR` for a payment or a return that it had received.

**Cause.** The instructed agent of a status request was discarded, and the ids were taken for the bank's own.

**Fix.** The ids are looked up at both banks, and the instructed one must be a party. If both have a payment that fits, the answer is `PDNG`.

**Test.** `a_status_request_selects_only_a_payment_with_its_instructed_agent` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** A second lookup. A request with `InstdAgt` and without `DbtrAgt` no longer selects a `Void`, which has no agents.
