# A bank's own rejection answered for a payment with a former BIC

**Found by** a model that wrote none of the code.

**Symptom.** After the debtor's bank had replaced its BIC, the creditor's pacs.028 about a settled payment got `RJCT`. That was the status of the creditor's own invalid payment with the same `TxId`.

**Cause.** A `Void` has no agents. It counted as the quoted bank's if its member was the first candidate, and the own bank is the first if the quoted BIC is unknown.

**Fix.** A `Void` is selected only if the quoted agent is this bank's today. Even then, a payment that has signed that agent comes first, since the BIC may have moved to this bank.

**Test.** `an_own_void_does_not_answer_for_a_payment_whose_bic_has_moved` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** A status request about a bank's own invalid payment gets `PDNG` if it quotes a `DbtrAgt` that the bank does not have. A resending gets the rejection.
