# Approvals and proposals were expired while the log was dated ahead

**Found by** a model that read the code.

**Symptom.** With a log that was three days ahead, an issuer's new approval was refused as expiring before its transaction.

**Cause.** Their validity counted from the machine's clock, and the ledger compares it with block timestamps.

**Fix.** It counts from the ledger time that the command has verified, and `change submit` checks it against that. `change approve` is offline, and uses the clock.

**Test.** `approvals_and_proposals_are_valid_by_the_time_of_a_log_that_is_dated_ahead`.

**Cost.** None.
