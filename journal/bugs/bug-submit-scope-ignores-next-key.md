# With only `submit`, `pay` signed with the replaced key

**Found by** a model that wrote none of the code.

**Symptom.** After a rotation whose reply was lost, every payment ended with `wrong_key`.

**Cause.** The command could not read the account, and took the first key file.

**Fix.** With several keys, it looks up a random id with an expired transaction of each. A node proves that absence only for the registered key.

**Tests.** `payment_with_only_the_scope_submit_finds_the_registered_key`.

**Cost.** One lookup per key while a pending key exists.
