# A rejected transaction executes again for an account that a change creates

**Found by** a model that wrote none of the code.

**Symptom.** A customer's account has the name and the key that a change later gives to an issuer or a member. A transaction that was rejected before the change, and is still valid, executes after it.

**Cause.** `exclude_earlier_transactions` applies only to `OpenAccount`. `begin_epoch` creates accounts without the renamed account's sequences.

**Open.** A fix changes a ledger rule. A key that no customer's account has had avoids the bug.

**Test.** `transaction_of_a_renamed_account_does_not_execute_for_an_account_that_a_change_creates` in `crates/ledger` is expected to fail.
