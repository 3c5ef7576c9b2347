# A dry run exited with 0 although it reported a rejection

**Found by** a model that wrote none of the code.

**Symptom.** "1 rejected", and exit code 0.

**Cause.** It had its own rule for the exit code.

**Fix.** It has the rule of a run, without the rows that are not sent.

**Tests.** `a_report_is_complete_or_absent_and_the_exit_code_tells_what_moved` in `crates/cli/tests/payment_cases`.

**Cost.** None.
