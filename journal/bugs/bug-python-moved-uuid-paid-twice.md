# Python's `send_payment` paid a UUID again in another field

**Found by** the model that fixed [the same bug in the commands](bug-unhyphenated-uuid-paid-twice.md), which worked on the code.

**Symptom.** A transfer was paid with a UETR. `send_payment` paid it again with that UUID as its reference.

**Cause.** It looked up no aliases.

**Fix.** `_uuid_aliases.py` has the lookups of `vatrena pay`, and its reservation of a UUID in an uncommon spelling. The limits of that command apply too.

**Tests.** In `clients/python/tests/test_instruction_ids.py`: `test_a_uetr_is_not_paid_again_as_a_reference`, `test_a_uuid_is_paid_once_in_any_spelling`, `test_command_finds_a_uuid_that_was_paid_in_braces` and `test_another_transfer_under_an_alias_is_paid`.

**Cost.** Four or five sequential reads for each UUID, and twice as many on a network that forgets ids. If one fails, the call raises `NotSentError`.

**Deleted or renamed since.** `test_a_uetr_is_not_paid_again_as_a_reference`, `test_a_uuid_is_paid_once_in_any_spelling`, `test_another_transfer_under_an_alias_is_paid`, `test_command_finds_a_uuid_that_was_paid_in_braces`, in 5eb76d6a.
