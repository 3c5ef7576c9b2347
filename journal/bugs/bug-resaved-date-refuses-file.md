# Re-saving a date counted as an edit

**Found by** a model that wrote none of the code.

**Symptom.** A spreadsheet saved `2025-12-01` as `12/1/2025`, and the batch id was refused.

**Cause.** The digest covered both readings of the date.

**Fix.** A run tries the day first and the month first against the digest that is reserved.

**Tests.** `a_date_that_a_spreadsheet_has_made_ambiguous_is_no_edit` in `crates/cli/tests/payment_cases`.

**Cost.** One read for a file with ambiguous dates.
