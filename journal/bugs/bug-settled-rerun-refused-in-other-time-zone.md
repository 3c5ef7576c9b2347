# The rerun of a settled file was refused in an earlier time zone

**Found by** a model that wrote none of the code.

**Symptom.** A pacs.008 settled. On a machine that was still on the previous day, its rerun exited with 1 and had no report. A date in a CSV title and the gateway did the same.

**Cause.** A future date failed the parser, so no id was looked up.

**Fix.** Such a row is looked up, by [the rule for due dates](../one-rule-for-dates-and-statuses.md#due-dates).

**Tests.** `a_future_date_in_a_file_does_not_hide_the_status_of_a_paid_row` in `crates/cli/tests/payment_cases`, and `a_gateway_in_an_earlier_time_zone_reports_what_was_paid_and_pays_nothing_early`.

**Cost.** The refusal of a future date needs the network, and one read for each id.
