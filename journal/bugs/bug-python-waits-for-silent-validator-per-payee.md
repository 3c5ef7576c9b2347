# Python waited for its silent validator at every new payee

**Found by** a model that wrote none of the code.

**Symptom.** Each payment with a remittance took over 3 s.

**Cause.** The own member's validator was asked first in every call, and its failures were forgotten.

**Fix.** The pool remembers a failure or a slow answer for 60 s, and asks such validators last. Rust asks a quorum at once after one has answered before the own validator.

**Test.** `test_silent_own_validator_is_not_asked_for_every_payee` in `clients/python/tests/test_lookups.py`; `a_silent_own_validator_does_not_delay_every_new_payee` in Rust.

**Cost.** One timeout a minute.
