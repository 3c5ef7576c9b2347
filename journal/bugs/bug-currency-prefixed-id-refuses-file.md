# An id that starts with a currency code refused its file

**Found by** a model that wrote none of the code. No release has this bug; 2eda92f introduced it.

**Symptom.** On a network with only EUR, `SAR104,250.00` and `EUR20270109001,2500` were refused as possible amounts.

**Cause.** [The check](bug-omitted-field-splits-amount.md) took any ISO code before any digits for a currency.

**Fix.** Without a space, it needs a currency of the network and at most 7 digits. Any other field is read as an id, as a bare integer is.

**Test.** `an_id_that_starts_with_a_currency_code_is_no_amount` in `crates/payment-file/tests/csv.rs`.

**Cost.** In a row that omits its id, an unquoted `EUR12345678,50` is read as an id and 50, as in 0.4.0.

**Deleted or renamed since.** `an_id_that_starts_with_a_currency_code_is_no_amount`, in 835bdc38.
