# A member feed lags by 8 to 20 s behind a node without its new voting key

**Found by** a model that wrote none of the code. It is no regression: with 0.4.0, nothing arrived within 21 s.

**Symptom.** After `--validator-key` for a node that lacks the new key, `feed --follow` at a follower with only that upstream printed payments 8 to 20 s after their settlement. With the key, the lag was 0.02 s.
It needs a credential of the feed's member, and `anonymous_access = false`. Clients that also have other validators are unaffected.

**Cause.** A member's own feed is certified per block at the head, with `Query::Block`. Signatures arrive without their assertion, so the collector keeps the round in `RoundState::Early` until its own witness supplies it.
A node without its voting key [collects signatures itself](bug-retired-upstream-stops-reads.md), but has no witness. `certify_blocks` in `crates/api/src/feed.rs` therefore waits for `REQUEST_TIMEOUT` (10 s) on each such page, before `read_page` certifies the range instead.

**Fix.** A page that has waited 300 ms for the signatures of its blocks also requests an assertion of its own, which needs no local witness. That covers a lost request or an expired round too.

**Test.** `member_feed_does_not_lag_behind_an_upstream_without_its_new_voting_key`, which was an expected failure. It allows a lag of 5 s.

**Cost.** Behind such a node, the feed still lags by 300 ms.
