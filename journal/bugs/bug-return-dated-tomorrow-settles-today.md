# A return that was dated tomorrow settled today

**Found by** a model that wrote none of the code.

**Symptom.** A pacs.004 with tomorrow's `IntrBkSttlmDt` moved the money at once, although a pacs.008 with that date got 400.

**Cause.** Only the ledger's rule was applied, which accepts tomorrow in UTC.

**Fix.** A return passes the same rule for due dates as a payment. One that is not due is only looked up.

**Test.** `a_return_that_is_not_due_is_deferred` in `crates/payments/tests/rule/messages/selection.rs`, and `a_hub_returns_the_payments_of_commands_and_learns_each_status` in `crates/cli/tests/gateway/round_trips.rs`.

**Cost.** None.
