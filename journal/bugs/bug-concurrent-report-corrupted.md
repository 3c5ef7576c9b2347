# Two concurrent runs left a corrupt report

**Found by** a model that wrote none of the code.

**Symptom.** The report had spliced records, and both runs exited with 0.

**Cause.** Reports and statements were written in place.

**Fix.** Each is written to a temporary file of its own, and renamed.

**Tests.** `a_report_is_complete_or_absent_and_the_exit_code_tells_what_moved` in `crates/cli/tests/payment_cases`.

**Cost.** The directory must be writable.
