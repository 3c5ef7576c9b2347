# Python encrypted a payload to the first member if it did not find the payer

**Found by** a model that wrote none of the code.

**Symptom.** With a misspelled payer, a third bank could read the remittance.

**Cause.** "No such account" became the member index 0.

**Fix.** After an absence at the current height, the call raises `UnknownAccountError`, and nothing is signed.

**Test.** `test_payload_of_an_unknown_payer_is_encrypted_to_nobody` in `clients/python/tests/test_lookups.py`.

**Cost.** A payment with a remittance cannot be signed before its payer is opened, unless `details` names the member.
