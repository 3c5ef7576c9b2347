# An unquoted `CNH 17,234.50` was paid as 234.50

**Found by** a model that wrote none of the code.

**Symptom.** Under `invoice,amount`, a row without its invoice paid 234.50 for `CNH 17,234.50` and for `US$17,234.50`.

**Cause.** [The check](bug-omitted-field-splits-amount.md) assumed that every currency is in ISO 4217, and that a symbol stands alone.

**Fix.** It also accepts the currencies of the client's latest epoch, and any prefix that ends with a currency symbol.

**Test.** `an_unquoted_amount_is_refused_in_every_currency_of_the_network` in `crates/payment-file/tests/csv.rs`.

**Cost.** An invoice number such as `CNH17` before an amount of three digits needs quotes or `--expected-total`.
