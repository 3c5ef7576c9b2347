# A library's feed cursor skipped payments after a recovery

**Found by** the project's own review of the recovery.

**Symptom.** A stored cursor above the agreed block resumed in the continued chain, after payments that had reused those heights.

**Cause.** Only the commands and the gateway stored the number of the recovery with a position.

**Fix.** The libraries' cursors have that number too, in the same text. Rust's feeds take and return `SavedCursor`. A cursor from before a recovery that may have abandoned its block is refused, with the height at which to continue.

**Test.** `a_feed_refuses_a_cursor_above_the_agreed_block_of_a_later_recovery` in `crates/client/tests/client/lookups.rs`; `test_client_continues_only_with_the_decision` in Python.

**Cost.** A Rust program replaces the type `FeedCursor` with `SavedCursor`. A cursor that 0.6.0 stored after a recovery lacks the number, and is refused once.
