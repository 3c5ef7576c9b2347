# After a lost keyring, a batch that gained an id column was paid again

**Found by** a model that wrote none of the code, testing [the first fix](bug-batch-that-gains-ids-is-paid-again.md).

**Symptom.** A batch was paid, and the keyring was lost and replaced. With an id column and no batch id, its rows were paid again, with exit code 0.

**Cause.** The marker's id is keyed, and the sender took "unused under my keys" for "unused".

**Fix.** The batch also claims a key record. Its id is the unkeyed digest of the payers, payees and amounts, which every member reads anyway, and its text is the fingerprint of the digest key. A later batch with those transfers and another key takes the next index. A file without a batch id is refused if a record names a key that the client lacks, or has no readable holder. An unkeyed marker of whole rows would have confirmed guesses of their remittances.

**Test.** `a_batch_whose_rows_gain_ids_is_not_paid_again_without_its_digest_key` in `crates/cli/tests/payment_cases`.

**Cost.** One more `Void` and one more read for each marker. Without the key, a new file with a batch's accounts and amounts needs a batch id. So does one on a network with a window, if batches with those transfers have renewed the record beyond its holder.
