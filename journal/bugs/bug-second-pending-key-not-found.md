# A registered `NAME.key.next-2` was not found

**Found by** a model that wrote none of the code.

**Symptom.** After the other key files were deleted, commands found no key for the account.

**Cause.** The check for a key looked only at `NAME.key` and `NAME.key.next`.

**Fix.** It considers every pending key.

**Tests.** `numbered_pending_key_is_found_without_other_key_files`.

**Cost.** One listing of the key directory if `NAME.key` is missing.
