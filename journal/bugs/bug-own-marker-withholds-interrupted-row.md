# After Ctrl-C, a row was withheld by the marker of its own run

**Found by** a model that wrote none of the code.

**Symptom.** alice paid bob under X. R + 2 days later, a file of dave with that payee, amount and id was interrupted before it sent the row. Each rerun withheld the row.

**Cause.** The first run gave alice's payment a marker that all payers share.

**Fix.** As in [the other symptom of that marker](bug-marker-withholds-other-payers-transfer.md).

**Tests.** `the_marker_of_a_reused_id_does_not_withhold_the_row_that_reserved_it` in `crates/cli/tests/payment_cases`. A rejection for funds replaces the signal, whose timing is not deterministic.

**Cost.** None.

**Deleted or renamed since.** `the_marker_of_a_reused_id_does_not_withhold_the_row_that_reserved_it`, in 8dd6f8ff.
