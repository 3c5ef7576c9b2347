# A settled sequence of a renamed account was reported as unused

Found by a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** After `reclaim_names`, a lookup under the previous name said that no transaction had used a settled sequence. Under the new name, it reported damaged data.

**Cause.** The lookup assumed that a name and an account belong together for ever.

**Fix.** Both lookups return an error that names the renamed account, whose feed has the outcome. No validator signs such an absence.

**Test.** `sequence_of_a_renamed_account_is_not_reported_as_unused` in `crates/cli/tests/change_guards`.

**Open.** The lookup returns no receipt, since a client accepts only one that states the requested name. For the same reason, a payment that is repeated with its reference under the new name exits with 3, as a conflict. It moves no money, and prints the settled one.
`repeated_payment_of_a_renamed_account_returns_its_receipt` is expected to fail.

**Cost.** One hash per lookup of a sequence and reclaiming change.
