# After a change, a new follower with one upstream down replayed the whole log

**Found by** a model that wrote none of the code.

**Symptom.** The follower logged that its peers offer no snapshot, although one upstream offered two. That held for up to 68 minutes after each change.

**Cause.** Without a majority, only a snapshot of the present epoch is eligible, and no node took one when an epoch began. The timeout then counted as proof that none exists.

**Fix.** Every node takes a snapshot at the first checkpoint after a change or a recovery. A follower [declines only on a denial](../snapshot-choice.md), and otherwise waits.

**Test.** `new_followers_start_from_a_snapshot_after_a_change_while_an_upstream_is_down` in `crates/cli/tests/followers.rs`, and `a_state_of_an_earlier_epoch_needs_a_majority_of_sources` in `crates/replica/src/state_transfer/tests/mod.rs`.

**Cost.** One more snapshot per change. An upstream of release 0.6.0 takes none, so its new follower waits for the next regular one, or for its other upstream.
