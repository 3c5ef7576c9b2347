# A CSV file that ended inside a quoted field was paid

**Found by** a model that wrote none of the code.

**Symptom.** `"INV-10` was paid, and the complete file paid the row again as `INV-1042`. `"12"50` paid 1250.00.

**Cause.** The CSV library closes a quote at the end of the input, and only records of several lines were checked.

**Fix.** Every quoted field must end with its quote. A truncated field without quotes is undetectable, except by `--expected-count` and `--expected-total`.

**Tests.** `no_quote_or_comma_changes_an_amount_or_hides_a_row` in `crates/payment-file/tests`.

**Cost.** None.
