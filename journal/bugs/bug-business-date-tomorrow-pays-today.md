# A business date of tomorrow was paid today

**Found by** a model that wrote none of the code.

**Symptom.** `pay-file --business-date TOMORROW` moved the money at once. So did `pay`, `issue`, both libraries, and a pacs.008 whose only date was tomorrow's `CreDtTm`.

**Cause.** Only the parsers checked that a date was due. The other paths applied the ledger's rule, which accepts tomorrow in UTC.

**Fix.** All apply [the rule for due dates](../one-rule-for-dates-and-statuses.md#due-dates).

**Tests.** `due_dates.rs` in `crates/cli/tests/payment_cases`, and `test_a_future_date_is_refused_unless_the_payment_was_made`.

**Cost.** A program whose machine is in another zone than its business dates must state that zone.
