# Settled rows were told to change their ids

**Found by** a model that wrote none of the code.

**Symptom.** A growing file had paid and new ids of a form that is refused today. The error advised a prefix for all of them, which paid the settled rows again.

**Cause.** The errors were collected before the lookups, and those ended with the first chunk that had a new row.

**Fix.** Each row that the error lists is looked up first. A settled one is no error, and one that may be paid is listed with that payment.

**Tests.** `a_settled_row_whose_id_is_refused_today_is_no_error_of_its_file` in `crates/cli/tests/payment_cases`.

**Cost.** A refused file costs a read for each id of an invalid row, until 10,000 rows have no outcome.

**Deleted or renamed since.** `a_settled_row_whose_id_is_refused_today_is_no_error_of_its_file`, in 8dd6f8ff.
