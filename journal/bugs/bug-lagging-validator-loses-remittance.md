# A payment to a new account settled with a payload that its payee's bank could not read

**Found by** a model that wrote none of the code.

**Symptom.** The remittance was lost if the payer's validator lagged, or if the account was opened between the signature and the execution.

**Cause.** The client believed an absence at its own high-water mark, and encrypted only to the payer's member. Nothing enforced its assumption that the ledger rejects such a payment.

**Fix.** Both libraries repeat an absence at the current height. Under protocol version 3, a payment to another member whose envelope has one key in both slots is `unknown_account`.

**Test.** `validators_that_lag_cannot_report_an_account_as_absent` in `crates/client/tests/client/lookups.rs`, `a_payload_for_one_member_pays_no_other_member` in the ledger's tests, and two tests in `clients/python/tests/test_lookups.py`.

**Cost.** A payment to an absent account takes a proof of the head and a second read. Under version 2 the race remains.
