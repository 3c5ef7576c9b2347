# Any credential learned the used sequences of other members

**Found by** a model that wrote none of the code.

**Symptom.** With `id_retention_days`, a lookup outside the scope failed with "is used" for old sequences, and with a denial for unused ones.

**Cause.** The lookup's error was returned before the scope check.

**Fix.** Every error of a lookup needs the scope of an absence. Otherwise the answer is the same denial.

**Tests.** `test_lookups_after_the_retention` in Python.

**Cost.** A payee's bank gets a denial from a node that cannot read the receipt.
