# A rotation of another member's key locked a bank out

**Found by** a model that wrote none of the code.

**Symptom.** After `account rotate-key bank-0` at another bank, all of that bank's commands were denied.

**Cause.** The command generated `bank-0.key.next` before it checked for a signing key, and an error skipped the deletion. The file passed for that member's administrative key.

**Fix.** The signer's key file is checked first. A command that fails before it submits deletes the key that it has generated.

**Tests.** `rotation_without_the_signing_key_leaves_no_key_file`, `command_that_fails_before_submission_deletes_its_key`.

**Cost.** A file that an earlier version has left must be deleted by hand.
