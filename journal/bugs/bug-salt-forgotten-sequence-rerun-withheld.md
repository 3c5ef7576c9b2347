# With retention, a paid file with sequences became a duplicate

**Found by** a model that wrote none of the code.

**Symptom.** 2R + 3 days after its payment, the unchanged file exited with 3.

**Cause.** Sequences and their receipts are kept for ever, but the salt was found only by its id.

**Fix.** On a network that forgets ids, the salts of a withheld row with a sequence are read from its payer's feed.

**Test.** `a_file_with_sequences_stays_settled_after_the_id_of_its_salt_is_forgotten` in `crates/cli/tests/payment_cases/source_digests.rs`.

**Cost.** Such a run reads the payer's whole feed. If that fails, as without an archive, it warns and the rows stay withheld.

**Deleted or renamed since.** `a_file_with_sequences_stays_settled_after_the_id_of_its_salt_is_forgotten`, in 8dd6f8ff.
