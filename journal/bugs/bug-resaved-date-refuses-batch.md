# A batch with an ambiguous date was refused once it was saved again

**Found by** a model that wrote none of the code.

**Symptom.** After a run with `12/1/2025`, both `12/01/25` and `2025-12-01` were refused as edits.

**Cause.** The digest has all readings of a date, and a rerun tried only single readings of its own.

**Fix.** A rerun tries each of its readings in each notation that can be ambiguous.

**Tests.** `a_batch_whose_first_run_had_an_ambiguous_date_can_be_saved_again` in `crates/cli/tests/payment_cases`.

**Cost.** The refusal of an edited batch with dates hashes its rows up to 18 more times.
