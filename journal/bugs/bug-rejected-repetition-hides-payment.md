# A rejected repetition under a lapsed UETR hid the payment

**Found by** a model that wrote none of the code.

**Symptom.** `vatrena pay --uetr U` settled. R + 2 days later, the same transfer under U and a current date was rejected for insufficient funds. A row with that transfer and U as its `TxId` was then paid.

**Cause.** Lookups return only the newest use of U. The command reserved no marker within its own transfer, on the assumption that its payment would settle and replace the earlier receipt.

**Fix, in part.** `vatrena pay` and Python reserve that marker after the ledger has rejected their attempt. A repetition under U itself still gets the rejection of that attempt.

**Open.** There is no marker if the attempt is cancelled at its deadline, or if the run ends or loses the network between its submission and the reservation. A marker before the submission would withhold the retry of an unsent payment. One after a cancellation would turn a proven expiry into an unknown outcome.

**Tests.** `a_rejected_repetition_under_a_lapsed_uetr_does_not_hide_the_payment` in `crates/cli/tests/payment_cases/reused_ids.rs`, and `test_a_rejected_repetition_does_not_hide_the_payment` in Python. `a_cancelled_repetition_under_a_lapsed_uetr_does_not_hide_the_payment` is expected to fail.

**Cost.** One read for each lapsed id of an equal transfer, and one transaction after a rejection. The marker is [dated at the reuse](bug-new-marker-withholds-recurring-row.md) and [can be guessed](bug-marker-confirms-other-payers-transfer.md), like the others.

**Deleted or renamed since.** `a_cancelled_repetition_under_a_lapsed_uetr_does_not_hide_the_payment`, `a_rejected_repetition_under_a_lapsed_uetr_does_not_hide_the_payment`, in 8dd6f8ff; `test_a_rejected_repetition_does_not_hide_the_payment`, in 5eb76d6a.
