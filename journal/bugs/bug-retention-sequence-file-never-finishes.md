# With id retention, a growing file with sequences never finished

**Found by** a model that wrote none of the code.

**Symptom.** Once the first row was older than the retention, every run timed out, exited with 4 and paid no new row.

**Cause.** The lookup of a forgotten sequence was taken for an outage.

**Fix.** The client reports a forgotten receipt at once. That row is withheld, and the others are paid.

**Tests.** `a_file_that_grows_is_paid_although_its_first_sequence_is_older_than_the_retention` in `crates/cli/tests/payment_cases`. Only [an index of an earlier version](bug-forgotten-sequence-never-final.md) still forgets a sequence.

**Cost.** The file exits with 4, for its withheld rows, until those are removed. The original script takes that exit code for the bug, although the new row is paid.

**Deleted or renamed since.** `a_file_that_grows_is_paid_although_its_first_sequence_is_older_than_the_retention`, in 8dd6f8ff. No sequence is forgotten any more, which `test_forgotten_sequence_has_a_final_outcome` shows.
