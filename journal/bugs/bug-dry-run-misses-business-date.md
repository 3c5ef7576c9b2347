# A dry run accepted a batch id without a business date

**Found by** a model that wrote none of the code.

**Symptom.** On a network that forgets ids, `--dry-run` exited with 0 for a file with sequences and a batch id that the run refused.

**Cause.** Only the submission of the reservation checked its business date.

**Fix.** A dry run with unsent rows checks it too.

**Test.** `a_dry_run_requires_the_business_date_of_a_batch_id_with_unsent_rows` in `crates/cli/tests/payment_cases/retention.rs`.

**Cost.** None.

**Deleted or renamed since.** `a_dry_run_requires_the_business_date_of_a_batch_id_with_unsent_rows`, in 8dd6f8ff.
