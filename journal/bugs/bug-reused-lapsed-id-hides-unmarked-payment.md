# The reuse of a lapsed id hid a payment without markers

**Found by** a model, as an untested lead.

**Symptom.** `vatrena pay --uetr U` settled. R + 2 days later, another transfer was paid under U. A row with the first transfer and U was then `RJCT`, and was told to take a new id.

**Cause.** Lookups return only the newest use of an id. Files of this version leave a marker within the transfer; single payments and version 0.4.0 leave none.

**Fix.** Before a row claims a lapsed id, it reserves that id's marker for the earlier transfer, unless that one has a marker of its own.
`vatrena pay` and Python's `send_payment` do the same. Python now authorizes an undated lookup with an undated proof: with a dated one, the scope `submit` was denied its payer's lapsed receipts.

**Open.** A credential with only the scope `submit` cannot read another payer's receipt, so it cannot derive that transfer's marker. A row with the paid transfer is then `RJCT`.
`another_payer_with_only_the_scope_submit_does_not_hide_an_unmarked_payment` is expected to fail. `another_payer_with_the_scope_read_own_does_not_hide_an_unmarked_payment` differs only in the scopes, and passes.

**Tests.** `a_row_that_reuses_a_lapsed_uetr_does_not_hide_an_unmarked_payment` and `a_command_that_reuses_a_lapsed_uetr_does_not_hide_an_unmarked_payment` in `crates/cli/tests/payment_cases`, and `test_the_reuse_of_a_lapsed_id_with_the_scope_submit_does_not_hide_its_payment` in Python.

**Cost.** With retention, one more read for each UETR and reference of a single payment or a row that is sent, and more reads and at most one transaction for a lapsed one. The earlier transfer stays withheld for as long as the new marker lasts.

**Deleted or renamed since.** `a_command_that_reuses_a_lapsed_uetr_does_not_hide_an_unmarked_payment`, `a_row_that_reuses_a_lapsed_uetr_does_not_hide_an_unmarked_payment`, `another_payer_with_only_the_scope_submit_does_not_hide_an_unmarked_payment`, `another_payer_with_the_scope_read_own_does_not_hide_an_unmarked_payment`, in 8dd6f8ff; `test_the_reuse_of_a_lapsed_id_with_the_scope_submit_does_not_hide_its_payment`, in 5eb76d6a.
