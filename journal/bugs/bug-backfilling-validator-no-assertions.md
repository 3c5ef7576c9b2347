# After any change, a backfilling validator served no absence, feed or payment

Found by a model that wrote none of the code.

**Symptom.** A validator on a new disk refused payments as a follower, and its requests for signatures timed out, for as long as its backfill took.

**Cause.** It demoted itself until it held the previous epoch, while its peers classified it by its key.

**Fix.** The demotion ends as soon as the validator has executed a block that the others have finalized in the epoch. Its purpose is then served: a quorum with the whole log has voted. Removing it altogether would let `change submit` release the old committee before the new one holds the log.

**Test.** `backfilling_validator_votes_and_proves_absences_after_a_change` in `crates/cli/tests/change_guards`.

**Cost.** One more restart of the threads during a backfill.
