# The next holder of a name could read the renamed account's receipts

**Found by** a model that wrote none of the code.

**Symptom.** With its own key and a guessed reference, the new holder of `bank-x.EUR` read the receipt of another member's customer.

**Cause.** `can_learn_conflict` compared payers by name, although a name can pass to another account.

**Fix.** [No account is renamed](bug-new-member-settlement-account.md), so no name passes to another account. The code that resolved a name by height is deleted with the renaming.

**Test.** `new_member_cannot_read_a_receipt_of_the_customer_that_has_its_name` in `crates/cli/tests/change_guards`.

**Cost.** That of the substitutes.
