# An id window hid a pending key from a client with the scope `submit`

**Found by** a model that wrote none of the code.

**Symptom.** After a crashed `rotate-key`, `pay` signed with the old key.

**Cause.** That of [the undated probe](bug-id-window-stops-suspended-members-customers.md).

**Fix.** The probe is dated.

**Test.** `key_and_member_of_an_unreadable_payer_are_found_under_an_id_window` in `crates/cli/tests/client_epochs.rs`.

**Cost.** None.
