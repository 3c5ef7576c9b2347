# A settled transaction paid again after its payer was renamed

Found by a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** A customer paid from `bank-x.EUR`, became the member bank-x, and opened that name again with the same key. The identical bytes settled a second time.

**Cause.** A transaction signs its payer's name and key, and the protection against replay belonged to the account, which `reclaim_names` moved away from the name.

**Tried.** The next holder inherited the sequences, and needed another key. That failed for an account with retired sequences and a rotated key.

**Fix.** [No account is renamed](bug-new-member-settlement-account.md), so no name passes to another account. The code that resolved a name by height is deleted with the renaming.

**Test.** `transaction_of_a_customer_with_retired_sequences_does_not_execute_again` in `crates/ledger`.

**Cost.** That of the substitutes.
