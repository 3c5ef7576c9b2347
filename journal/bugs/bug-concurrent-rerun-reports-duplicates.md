# With retention, a concurrent rerun reported the file's own rows as duplicates

**Found by** a model that wrote none of the code.

**Symptom.** A rerun that overlapped the first run reported up to 575 of 600 settled rows as `duplicate`, with the advice to replace their ids.

**Cause.** The first run paid and marked a row between the rerun's lookup of its ids and that of its markers. The rerun took the marker for that of another version.

**Fix.** A row that finds a marker looks up its own outcome again, as it does after every other reservation that withholds it.

**Test.** `a_row_that_a_concurrent_run_pays_and_marks_is_settled` in `crates/cli/tests/payment_cases`.

**Cost.** One more lookup of the ids of a row that a marker withholds.

**Deleted or renamed since.** `a_row_that_a_concurrent_run_pays_and_marks_is_settled`, in 8dd6f8ff.
