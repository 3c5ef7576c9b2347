# The next holder of a name could read the renamed account's receipts

**Found by** a model that wrote none of the code.

**Symptom.** With its own key and a guessed reference, the new holder of `bank-x.EUR` read the receipt of another member's customer.

**Cause.** `can_learn_conflict` compared payers by name, although a name can pass to another account.

**Fix.** It resolves the name at the height of the receipt, as `can_read_transaction` does.

**Test.** `next_holder_of_a_name_cannot_read_a_receipt_of_the_renamed_account` in `crates/cli/tests/change_guards`.

**Cost.** One hash per later reclaiming change for each disclosed conflict.
