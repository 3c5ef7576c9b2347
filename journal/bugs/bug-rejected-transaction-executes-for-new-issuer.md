# A rejected transaction executes again for an account that a change creates

**Found by** a model that wrote none of the code.

**Symptom.** A customer's account has the name and the key that a change later gives to an issuer or a member. A transaction that was rejected before the change, and is still valid, executes after it.

**Cause.** `exclude_earlier_transactions` applies only to `OpenAccount`. `begin_epoch` creates accounts without the renamed account's sequences.

**Fix.** [No account is renamed](bug-new-member-settlement-account.md), so no name passes to another account. The code that resolved a name by height is deleted with the renaming.

**Test.** `transaction_of_a_customer_does_not_execute_for_an_account_that_a_change_creates` in `crates/ledger`.

**Cost.** That of the substitutes.
