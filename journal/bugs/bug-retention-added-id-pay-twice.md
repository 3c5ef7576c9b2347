# With retention, `pay` paid an added reference again

**Found by** a model that wrote none of the code.

**Symptom.** A repetition added a reference that another transfer still had, and was reported as settled. One day later, the same transfer with only that reference was paid.

**Cause.** Only the reference's marker was reserved, and `pay` and Python read markers only after the ledger had answered with a used id. The other transfer's use had lapsed.

**Fix.** On a network that forgets ids, both read the markers before they send. If the payer has one and no id of the payment is used, the outcome is unknown and nothing is paid.

**Tests.** `pay_withholds_an_added_id_after_its_use_by_another_transfer_has_lapsed` in `crates/cli/tests/payment_cases`, and `test_an_added_id_is_withheld_after_its_use_by_another_transfer_has_lapsed` in Python.

**Cost.** On such a network, one read for each id before each payment. If it fails, the payment is not sent.

**Deleted or renamed since.** `pay_withholds_an_added_id_after_its_use_by_another_transfer_has_lapsed`, in 8dd6f8ff; `test_an_added_id_is_withheld_after_its_use_by_another_transfer_has_lapsed`, in 5eb76d6a.
