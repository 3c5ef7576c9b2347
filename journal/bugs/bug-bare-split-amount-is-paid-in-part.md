# `17,234.50` under `invoice,amount` paid 234.50

**Found by** a model that wrote none of the code.

**Symptom.** A row that omitted its invoice and did not quote its amount was paid in part.

**Cause.** The [earlier fix](bug-omitted-field-splits-amount.md) exempted two bare numbers, since a spreadsheet writes those bytes for an ordinary row. That guessed an amount.

**Fix.** The exemption is deleted. A row is refused if the number in an optional column and the amount together are a well-formed amount, which also covers `1041,50`. `1041,234.50`, `17,34.50` and a required column such as `payment_id` are not affected.

**Tests.** `an_omitted_field_does_not_hide_an_unquoted_amount` in `crates/payment-file/tests/csv.rs`.

**Cost.** A comma-separated file with short numbers directly before its amounts needs quotes or `--expected-total`, also for a rerun.
