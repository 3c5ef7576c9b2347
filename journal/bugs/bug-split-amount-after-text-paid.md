# An unquoted `-1,234.50` was paid as 234.50

**Found by** a model that wrote none of the code.

**Symptom.** Under `memo,amount`, a row that omitted its memo paid `-1,234.50` as 234.50. Under `memo,comment,amount`, `1,034,567.50` was paid as 567.50.

**Cause.** The check joined only two fields, and required a valid, positive amount.

**Fix.** It joins every run of fields that ends in the amount, and ignores a sign. Its two exemptions were [removed later](bug-split-amount-exemptions-paid-in-part.md).

**Test.** `an_unquoted_amount_is_refused_with_any_sign_and_group_count` in `crates/payment-file/tests/csv.rs`.

**Cost.** A negative integer before an amount needs quotes or `--expected-total`. So does `250,104,ID-1` under `amount,invoice,payment_id`, which 0.4.0 paid: it is byte for byte the amount 250,104 without an invoice.
