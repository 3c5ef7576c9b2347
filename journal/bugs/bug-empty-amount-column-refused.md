# An empty column `amount_usd` refused the file

**Found by** a model that wrote none of the code.

**Symptom.** Version 0.4.0 paid a file with that column beside `amount`.

**Cause.** The heading was read as a second column of amounts.

**Fix.** Beside `amount`, a heading with a currency is an unknown column, which must be empty.

**Test.** `a_second_amount_column_refuses_the_file_only_with_a_value` in `crates/payment-file/tests`.

**Cost.** None.
