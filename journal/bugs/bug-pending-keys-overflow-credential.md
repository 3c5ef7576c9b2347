# 39 failed rotations locked a member out

**Found by** a model that wrote none of the code.

**Symptom.** No node accepted the member's handshake.

**Cause.** Each failure left a pending key, and each key signs the member's credential, which grew past the nodes' limit of 8 KiB.

**Fix.** An error before the submission leaves no key. A member's rotation is refused while it has 32 pending keys, since an unknown outcome may register any of them.

**Tests.** `pending_keys_of_a_member_stay_within_the_size_of_a_credential`, `command_that_fails_before_submission_deletes_its_key`.

**Cost.** After 32 consecutive unknown outcomes without effect, the operator must delete files before the next rotation.
