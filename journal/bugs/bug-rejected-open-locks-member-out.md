# A rejected `account open` locked a bank out

**Found by** a model that wrote none of the code.

**Symptom.** After `account open bank-a` at another bank, all of that bank's commands were denied.

**Cause.** The generated `bank-a.key` stayed, and passed for that member's administrative key.

**Fix.** A key that the command has generated is deleted if the opening is rejected or not sent. For a member's name, no file is written at all.

**Tests.** `rejected_opening_leaves_no_key_file`.

**Cost.** None. A file that an earlier version has left must be deleted by hand.
