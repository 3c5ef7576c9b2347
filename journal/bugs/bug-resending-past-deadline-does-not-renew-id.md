# A resending after its deadline did not renew its ids

**Found by** a model that wrote none of the code.

**Symptom.** With a window of two days, `pay --deadline` settled on day 0, and its unchanged resending said so on day 2. On day 3, the same UETR under a new date was paid again.

**Cause.** The deadline is the transaction's expiry, and an expired transaction claims nothing. So a validator answered it from the log, and the sender took that answer as the end.

**Fix.** If the answer is an earlier day's attempt, the sender also sends the `Void`, which has the same status and renews the ids. The Python client already sent only the `Void` after a deadline.

Stored signed bytes that have expired still renew nothing. Only a rule that lets an expired transaction claim ids could change that. It would break the promise that no copy has an effect after its expiry, on which proofs of the payer's key rely, and let any node extend old ids. The expected failure `test_expired_transaction_renews_its_ids` shows the gap.

**Test.** `a_resending_after_its_deadline_renews_its_ids` in `crates/cli/tests/payment_ids.rs`.

**Cost.** One more round trip for such a resending.
