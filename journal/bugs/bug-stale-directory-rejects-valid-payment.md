# The gateway rejected a payment by an outdated directory

**Found by** a model that wrote none of the code.

**Symptom.** A payment to a BIC that had just entered the directory got `RJCT CNOR`, for good.

**Cause.** The gateway planned each message with its last snapshot, of any age, and the ledger executes a `Void` without a check.

**Fix.** Only a valid pacs.008 and an answer to a known reservation use the last snapshot. Every other message is planned with one whose read began after its arrival. A payment also needs a snapshot of at most 10 s, and `member approve` waits that long if a routing id has moved, since the ledger would reject a payment to the former member.

**Test.** `a_message_right_after_a_change_of_the_directory_is_judged_by_the_new_one` in `crates/cli/tests/gateway/lookups.rs`.

**Cost.** Such messages wait for a read of the directory and the accounts, which concurrent ones share.
