# `account open` failed on a read-only key directory

**Found by** a model that wrote none of the code.

**Symptom.** With an existing key file, the command failed with "cannot lock".

**Cause.** It created the lock file even if it generated no key.

**Fix.** It takes the lock only if the key is missing, or another command holds the lock and so may still delete the key.

**Tests.** `opening_with_an_existing_key_creates_no_lock_file`.

**Cost.** None.
