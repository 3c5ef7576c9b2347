# A file of version 0.2.0 was paid again after the upgrade

**Found by** a model that wrote none of the code.

**Symptom.** Transactions with a no-break space in the `EndToEndId`, or the placeholder `NotProvided`, were paid again unchanged.

**Cause.** The search for the reference of that version used today's rules for ids.

**Fix.** It uses that version's rules, for the `TxId` too.

**Tests.** `what_version_0_2_0_paid_under_an_id_that_is_not_read_today_is_not_paid_again` in `crates/cli/tests/payment_cases`.

**Cost.** None.

**Deleted or renamed since.** `what_version_0_2_0_paid_under_an_id_that_is_not_read_today_is_not_paid_again`, in 8dd6f8ff.
