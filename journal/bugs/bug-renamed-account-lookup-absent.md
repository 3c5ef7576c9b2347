# A settled sequence of a renamed account was reported as unused

Found by a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** After `reclaim_names`, a lookup under the previous name said that no transaction had used a settled sequence. Under the new name, it reported damaged data.

**Cause.** The lookup assumed that a name and an account belong together for ever.

**Tried.** An error that named the renamed account. It left that account without receipts and statements, and a repeated payment was reported as a conflict.

**Fix.** [No account is renamed](bug-new-member-settlement-account.md), so no name passes to another account. The code that resolved a name by height is deleted with the renaming.

**Test.** `repeated_payment_of_the_customer_returns_its_receipt_after_the_admission` in `crates/cli/tests/change_guards`.

**Cost.** That of the substitutes.
