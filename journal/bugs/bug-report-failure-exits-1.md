# A report that could not be written exited with 1 after all rows were paid

**Found by** a model that wrote none of the code.

**Symptom.** A scheduler saw the code that means that nothing was sent.

**Cause.** The error was propagated.

**Fix.** It exits with 4, and advises a rerun.

**Tests.** `a_report_is_complete_or_absent_and_the_exit_code_tells_what_moved` in `crates/cli/tests/payment_cases`.

**Cost.** None.
