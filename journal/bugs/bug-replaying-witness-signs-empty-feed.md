# A replaying validator signs that a block has no entry of an account

**Found by** a model that wrote none of the code, with one lying validator of three.

**Symptom.** A client verified a feed that omitted a settled payment. The liar had asked a restarted validator for the account's entries in that block, and kept the answer.

**Cause.** A `Query::Block` waited only for the feed index, whose runs are ahead of execution during a replay. The account was then looked up in the older ledger, and an unknown account has an empty feed.

**Fix.** `list_feed_positions`, which every page and every signature uses, fails if its range ends beyond the executed height. The witness waits for that height, and the index no longer offers its own. [The other signers](../state-across-epochs.md#signing-from-a-state-that-is-not-there-yet) were checked for the same mistake.

**Test.** `feed_is_not_listed_from_an_index_that_is_ahead_of_execution` in `crates/execution/src/tests/assertions.rs`.

**Cost.** A replaying validator also signs no member's block ahead of its execution, although that answer was right.
