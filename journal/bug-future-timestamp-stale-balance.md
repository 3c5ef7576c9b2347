# While the log was dated ahead, a cut-off validator served an old balance

**Found by** a model that wrote none of the code. **Partly fixed.**

**Symptom.** With a log that was dated 300 s ahead, a validator that had been cut off for 30 s answered with a superseded balance, and a new client accepted it.

**Cause.** A state's age was the wall clock minus its timestamp, which is zero for any future timestamp. Revocations at a lagging node rest on the same age.

**Fix.** A node notes when it first knew each finalized head. If that head was dated ahead, a state is as old as the last head that it includes (`crates/api/src/block_age.rs`). That covers a node that is cut off, and one that lags.

**Tests.** The two in `crates/api/src/block_age.rs` cover the rule. The case's script, which failed before the fix, covers its use.

**Still open.** A client cannot tell the age of such an answer, so a Byzantine node can serve a new client any balance of the time in which the log is dated ahead. So can an honest follower for 6 s after a restart, if its only upstream is cut off: it takes the heads that it fetches for new ones. Refusing future timestamps would stop all reads for that time. A quorum's signature on a nonce, as for absences, would close it. `new_client_skips_a_validator_that_answers_from_the_past_of_a_log_that_is_dated_ahead` in `crates/client/tests/client/reads.rs` is expected to fail.

**Cost.** None.
