# `pay-file` ignored SIGINT after its send phase

**Found by** a model that wrote none of the code.

**Symptom.** During the lookups and reservations that precede the report, SIGINT and SIGTERM had no effect.

**Cause.** The send phase installed signal handlers, which stay installed, and nothing waited for them afterwards.

**Fix.** The run waits for the signals until those checks end. A signal ends them, and each row whose status depends on them is reported as unknown. The report is then written without interruption.

**Tests.** `sigint_ends_the_lookups_after_the_send_phase` in `crates/cli/tests/payment_cases`.

**Cost.** None.

**Deleted or renamed since.** `sigint_ends_the_lookups_after_the_send_phase`, in 4c2a55dd.
