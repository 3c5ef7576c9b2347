# Python's `send_payment` pays a UUID again in another field

**Found by** the model that fixed [the same bug in the commands](bug-unhyphenated-uuid-paid-twice.md). **Open;** no fix has been tried.

**Symptom.** A transfer is paid with a UETR. `send_payment` pays it again with that UUID as its reference.

**Cause.** It looks up no aliases. `_must_withhold_payment` and `_check_no_version_settled` need the lookups of `crates/cli/src/uuid_aliases.rs`. The client's reads are sequential, so they would add four round trips to each payment with a UETR.

**Test.** `test_a_uetr_is_not_paid_again_as_a_reference` in `clients/python/tests/test_instruction_ids.py` is expected to fail.
