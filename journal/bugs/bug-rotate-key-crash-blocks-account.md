# A failed write in `rotate-key` blocked the account

**Found by** a model that wrote none of the code.

**Symptom.** After a crash or on a full disk, every command of the account failed on an empty `NAME.key.next`.

**Cause.** A key file had its final name before it had content, and both candidate files had to be readable.

**Fix.** Private files are written under a temporary name, and renamed without overwriting. An empty key file counts as absent, and an unreadable pending key does not hide the current one.

**Tests.** `failed_write_of_a_key_blocks_no_command`.

**Cost.** A crash can leave a temporary file of mode 600, whose key no transaction names.
