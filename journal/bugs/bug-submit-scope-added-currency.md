# With only `submit`, `pay` could not pay in an added currency

**Found by** a model that wrote none of the code.

**Symptom.** `--currency CHF` was refused. Without it, the command signed the first currency, and the rejection consumed the payment's id.

**Cause.** Such a payment read nothing, so it followed no change before it signed.

**Fix.** It first verifies a current block. For an unknown currency that is required. Otherwise it waits a quarter of its timeout, at most 5 s, so that a payment is still sent during a halt; it then knows the changes of every node that it has reached.

**Tests.** `commands_use_an_added_currency`.

**Cost.** One read per payment with that scope.
