# A row that 0.2.0 had paid was an error, and its correction was paid

**Found by** a model that wrote none of the code.

**Symptom.** Version 0.2.0 paid a CSV row with U+200B in its `payment_id`. After the upgrade, the rerun listed that id as an error. Without the character, the row was paid again. A `uetr` of another version than 4 was refused too.

**Cause.** The CSV reader dropped an invalid id, so nothing was looked up.

**Fix.** Both readers keep an id that version 0.2.0 accepted, for the lookup alone. A settled row is no error. An id that is edited all the same is still a new one.

**Tests.** `a_csv_id_that_only_version_0_2_0_accepted_is_no_error_once_paid` in `crates/cli/tests/payment_cases`.

**Cost.** The lookups of such an id.

**Deleted or renamed since.** `a_csv_id_that_only_version_0_2_0_accepted_is_no_error_once_paid`, in 8dd6f8ff.
