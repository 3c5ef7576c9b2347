# Python refused the repetition of a settled payment after an admission

**Found by** a model that wrote none of the code.

**Symptom.** On a network of version 0.1.0 without a directory, `send_payment` paid the customer `bank-x.EUR`. After the admission of `bank-x`, its repetition raised `FormatError`.

**Cause.** `Client._add_settling_agent` refused the payee before sending, even where the ledger protects the names.

**Fix.** Where `Genesis.protects_names` holds, the ledger decides, as for `pay`.

**Test.** `test_repetition_returns_the_first_outcome_after_an_admission`.

**Cost.** A new payment to such an account is rejected as `FOREIGN_ACCOUNT`, and consumes its sequence or ids.
