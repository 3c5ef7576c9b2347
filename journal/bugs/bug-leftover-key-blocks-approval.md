# A failed rotation blocked `change approve`

**Found by** a model that wrote none of the code.

**Symptom.** After a failed and then a successful rotation, `change approve` still advised to repeat the rotation.

**Cause.** Each attempt has its own key file. An error kept it, and no later rotation removed it.

**Fix.** An error before the submission deletes the file. A member's settled rotation renames the other pending keys, whose attempts are signed with a replaced key. It does not delete them, since a rotation back to that key could make an unexpired attempt valid.

**Tests.** `settled_rotation_of_a_member_supersedes_its_pending_keys`, `command_that_fails_before_submission_deletes_its_key`.

**Cost.** If such an attempt does settle, its file must be renamed by hand.
