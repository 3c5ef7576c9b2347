# A settled transaction paid again after its payer was renamed

Found by a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** A customer paid from `bank-x.EUR`, became the member bank-x, and opened that name again with the same key. The identical bytes settled a second time.

**Cause.** A transaction signs its payer's name and key, and the protection against replay belonged to the account, which `reclaim_names` moved away from the name.

**Fix.** An account that is opened with such a name starts with the renamed account's sequences, and is refused with that account's key. A transaction with a payment id signs the member, which differs.
A set with retired sequences is not inherited, since a squatter could retire almost all of them. There the key is the only protection: it fails if the renamed account has exceeded 65,536 ranges, has rotated its key, and the new one is given the old key.
That case is open: `transaction_of_a_renamed_account_with_retired_sequences_does_not_execute_again` in `crates/ledger` is expected to fail.

**Test.** `next_holder_of_a_name_does_not_repeat_a_payment_of_the_renamed_account` in `crates/cli/tests/change_guards`.

**Cost.** The next holder cannot use the earlier holder's sequences. One hash per opened account and reclaiming change. A payment id is unique per member, so the new account can use a reference of the renamed one, for a newly signed payment.
