# A customer named like a bank had a settled payment rejected

**Found by** a model that wrote none of the code.

**Symptom.** `pay-file` settled a pacs.008 from the account `acme.EUR`. The same message got `RJCT AM05` at the gateway.

**Cause.** Every name that ended with the currency counted as a settlement account, and two of those never match.

**Fix.** Both libraries ask the genesis file which accounts are settlement accounts.

**Tests.** `a_customer_whose_name_ends_with_the_currency_is_no_bank` in `crates/cli/tests/payment_cases`, and the vector `customer-with-currency-suffix`.

**Cost.** `StatusContext` has the genesis instead of its version.
