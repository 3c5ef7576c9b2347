# A settled transaction was reported as rejected to the creditor's bank

**Found by** a model that wrote none of the code.

**Symptom.** With `read-own`, a transaction of another debtor bank was `RJCT`, although the payee had the credit. So was an own one after the credential was revoked during the run.

**Cause.** A denied read of the payer became a rejection, and a denied lookup an unused id.

**Fix.** The ids are looked up at the debtor agent's member, or at all if that is unknown. A denial withholds the row. In `pay`, a denial counts as another payer's id only if the credential can still read an unused one.

**Tests.** `a_transaction_of_another_bank_is_never_reported_as_rejected` in `crates/cli/tests/payment_cases`.

**Cost.** With `read-own`, an unreadable payer without a known debtor agent is `PDNG`, even if it is a typing error.
