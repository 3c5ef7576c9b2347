# A run without the payer's key confirmed an added id without reserving it

**Found by** a model that wrote none of the code.

**Symptom.** The row was `ACSC` with exit code 0, and the added id alone was paid later.

**Cause.** A missing key skipped the reservation silently. So did a row whose accounts could not be resolved, and an unreadable key skipped a batch id's reservation.

**Fix.** The row is `unknown` unless its added ids are used already. An unresolved row takes the accounts of the payment that it finds. An unreadable key for the batch id refuses the file.

**Tests.** `a_run_without_the_payers_key_reports_no_outcome_for_a_row_with_an_added_id` and `a_batch_id_is_not_left_unreserved_because_of_an_unreadable_key` in `crates/cli/tests/payment_cases`.

**Cost.** None.

**Deleted or renamed since.** `a_batch_id_is_not_left_unreserved_because_of_an_unreadable_key`, in 8dd6f8ff; `a_run_without_the_payers_key_reports_no_outcome_for_a_row_with_an_added_id`, in 4c2a55dd.
