# An IBAN with hyphens named another member's account

**Found by** a model that wrote none of the code.

**Symptom.** A member opened `DE89-3704-0044-0532-0130-00`, and received a CSV row to it.

**Cause.** Only spaces were dropped, so the text was an ordinary name.

**Fix.** The commands and Python refuse a valid IBAN with punctuation. A leading `=` still names such an account. A ledger rule would change the replay of stored logs.

**Tests.** `normalizes_only_valid_ibans` in `crates/payment-file/tests`, and `test_an_iban_with_punctuation_is_no_account_name`.

**Cost.** None.
