# A file that 0.2.0 or 0.3.0 paid without ids was paid again with ids

**Found by** a model that wrote none of the code.

**Symptom.** After the upgrade, the file gained a `payment_id` column and was sent without its batch id. Every row was paid again.

**Cause.** Such rows are withheld if their payer has a marker on the ledger. Those versions made none, and its absence was taken for a proof.

**Fix.** Their rows have derived references, which the payer's feed shows completely. On a network with a genesis version below 4, a CSV file with ids and without a batch id reads the feed of each unmarked payer, and records the result as a marker. A failed read sends nothing.

**Limits.** A client of those versions that pays after the read is not noticed. A message of theirs whose `EndToEndId` is added or dropped along with its other ids shares no id with its resending.

**Test.** `a_file_that_version_0_2_0_paid_without_ids_is_not_paid_again_with_ids_and_without_its_batch_id` in `crates/cli/tests/payment_cases`.

**Cost.** On those networks, one read of each payer's feed and one transaction, once or once for each retention period, and one more read for each payer in every such run. The feed needs the archive. A batch id avoids all of it.

**Deleted or renamed since.** `a_file_that_version_0_2_0_paid_without_ids_is_not_paid_again_with_ids_and_without_its_batch_id`, in 8dd6f8ff.
