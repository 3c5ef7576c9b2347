# Python with only `submit` could not pay a settlement account

**Found by** a model that wrote none of the code.

**Symptom.** On a network that 0.1.0 launched and that has a directory, `send_payment` raised `AccessDeniedError`.

**Cause.** To name the creditor agent, it needs payment details, and read the payer's account for their member.

**Fix.** If that read is denied, it takes the member from the credential, as `vatrena pay` does. The ledger checks it. With another member's credential, pass `details`.

**Tests.** `test_submit_scope_pays_a_settlement_account_on_a_legacy_network`.

**Cost.** None.
