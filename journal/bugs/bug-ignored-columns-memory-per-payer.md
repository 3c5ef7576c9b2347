# A file of 1.9 MB needed 2,433 MiB

**Found by** a model that wrote none of the code.

**Symptom.** The file had 40,000 payers, a title, a batch id, and eight ignored columns whose headings are valid notes.

**Cause.** `apply_salts` stored 256 salted and 256 unsalted sources for each payer.

**Fix.** The payers share the unsalted sources. A salted one is derived when a row is compared with a payment that has another source.

**Test.** `test_ignored_headings_need_no_memory_for_each_payer` in `clients/python/tests/test_many_payers.py`.

**Cost.** Each such comparison derives up to 256 sources for each salt.
