# A row that 0.2.0 had not paid was ACSC

**Found by** a model that wrote none of the code.

**Symptom.** Two equal transfers had one `EndToEndId` and different `InstrId`s. Version 0.2.0 paid the first. After the upgrade, both were `ACSC`.

**Cause.** Both rows found the one receipt under the `EndToEndId`, as in [the same bug with an `InstrId`](bug-one-receipt-settles-two-rows.md).

**Fix.** The same last step withholds the second. The lookup by the `EndToEndId` also yields to a row's own settlement, and to the reservation by which an earlier run withheld it.
Version 0.2.0 recorded no `InstrId`. So if the first rerun has only the second row, under the same `MsgId` and `CreDtTm`, that row takes the receipt.
That stays open. The ledger and the file are the same whichever row was paid, so the only remedy is to withhold every such row, including the paid ones.

**Tests.** `a_receipt_of_version_0_2_0_settles_one_row_with_its_end_to_end_id` in `crates/cli/tests/payment_cases`, and the expected failure `a_receipt_of_version_0_2_0_does_not_settle_an_unpaid_row_that_is_rerun_alone`.

**Cost.** One read for each id of a row whose `EndToEndId` that version used. If an edited version of a paid row is withheld first, the original is then `PDNG` instead of `ACSC`.

**Deleted or renamed since.** `a_receipt_of_version_0_2_0_does_not_settle_an_unpaid_row_that_is_rerun_alone`, `a_receipt_of_version_0_2_0_settles_one_row_with_its_end_to_end_id`, in 8dd6f8ff.
