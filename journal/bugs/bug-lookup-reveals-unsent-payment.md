# A lookup gave a validator a payment that was reported as not sent

**Found by** a model that wrote none of the code, with a proxy that had one member's keys. The case in Rust was found by a reading of the code.

**Symptom.** Python refused a payment of 100 for its id with "nothing was sent". The caller corrected the id, and both payments settled. A payment that was refused as dated tomorrow settled today.

**Cause.** A lookup proves the payer's key with a signed transaction, and the validator that gets it can order it.

- Before a refusal, Python looks up whether an earlier call has paid, and attached the valid payment.
- A Rust submission starts a lookup when its transaction has expired by the local clock, which may be ahead of the ledger's. If it was still in the backlog, and that lookup had no result by the send deadline, it returned `NotSent`.

**Fix.** Python attaches an expired cancellation, as the Rust sender does. `submit_transactions` and `submit_until_final` have no key, so they state only the transaction's id. A denial then shows nothing about an earlier call, and gives `NotSentError` instead of `FormatError`.
In Rust, a lookup that reaches a connection counts as sending. The other lookups of both clients attach a transaction that is expired, already submitted, or before the horizon.

**Tests.** `test_the_lookup_before_a_refusal_has_no_valid_transaction` and `payment_that_only_a_lookup_has_given_to_a_validator_is_not_reported_as_unsent` failed without the fix.

**Cost.** One more signature per refusal. With only the scope `submit`, those two Python calls learn the outcome of a refused transaction only if the same bytes have one.

**A bug in the fix,** found by another model: that `NotSentError` counted as the failure of a whole group. `submit_transactions` then never sent the later groups, and `submit_until_final` repeated the refusal until the expiry.
It is now a final result of one transaction. The test is `test_a_refusal_with_the_scope_submit_stops_no_later_group_and_is_not_repeated`.
