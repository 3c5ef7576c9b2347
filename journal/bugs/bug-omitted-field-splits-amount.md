# An unquoted `1,234.50` was paid as 1.00 or as 234.50

**Found by** a model that wrote none of the code.

**Symptom.** Under `payer,payee,amount,remittance,payment_id`, the row `alice,bob,1,234.50,INV-1` paid 1.00. With `remittance` before `amount`, it was read as 234.50.

**Cause.** The check assumed that a row omits only its last field.

**Fix.** The amount is checked with the next field if any later column is optional, and with the preceding field if that is optional text, or an optional field with a currency before its number (`EUR 17`).

An integer in a preceding column of ids, row numbers or invoice numbers is still read as such: `17,234.50` under `invoice,amount` is byte for byte an ordinary row. `--expected-total` detects a wrong reading.
No test can require both readings of those bytes.

**Tests.** `an_omitted_field_does_not_hide_an_unquoted_amount` and `an_unquoted_amount_with_a_currency_code_is_refused_after_an_omitted_invoice` in `crates/payment-file/tests`.

**Cost.** A row with a short integer as the text before its amount needs quotes or `--expected-total`.
