# An unquoted `CNH 1,234.50` was paid as 234.50

**Found by** a model that wrote none of the code.

**Symptom.** A row that omitted its optional field paid `CNH 1,234.50`, `eur 1,234.50` or `€-1,234.50` as 234.50, and `1234,5600` as 1234.00.

**Cause.** The check knew only listed currencies and signs before the digits, and exempted four digits after the comma.

**Fix.** Both exemptions are deleted. In a text column, the check disregards whatever precedes the first digit, unless that has a word of over three letters, as in `Invoice 17`. Another optional column, such as `invoice`, is checked if its digits follow a symbol outside a word, except `#`.

**Test.** `an_unquoted_amount_is_refused_with_any_sign_and_group_count` in `crates/payment-file/tests/csv.rs`.

**Cost.** `INV104,250.00` under `memo,amount` and `250,1040,ID-1` under `amount,invoice,payment_id`, which 0.4.0 paid, need a quoted amount or `--expected-total`. `EUR 1,234.50` under `invoice,amount` is still read as an invoice and 234.50, like `1,234.50`.
