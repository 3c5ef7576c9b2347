# An id window kept a suspended member's customers from paying

**Found by** a model that wrote none of the code.

**Symptom.** `pay` and `pay-file` failed for such customers with another member's credential.

**Cause.** The probe that confirms a payer's member and key had no business date, so under a window its signature authorized no lookup.

**Fix.** The probe is dated with the later of today and the horizon.

**Test.** `key_and_member_of_an_unreadable_payer_are_found_under_an_id_window` in `crates/cli/tests/client_epochs.rs`.

**Cost.** None.
