# A new follower of a new follower replayed the whole log

**Found by** a model that wrote none of the code.

**Symptom.** The second follower of a chain executed from height 1, 2 s before its upstream had stored its snapshot.

**Cause.** A node answered with an empty list while it was downloading, or could not read its snapshots' headers. Silence would not have helped: after 10 s it counted as a denial too, and so did offers that the node could not verify yet.

**Fix.** Such a node does not answer, except to its own sources. [Silence and unverifiable offers decide nothing](../snapshot-choice.md).

**Test.** `new_followers_start_from_a_snapshot_after_a_change_while_an_upstream_is_down` in `crates/cli/tests/followers.rs`; `silence_of_the_only_upstream_is_no_denial`, `offers_that_do_not_verify_are_neither_downloaded_nor_a_denial` and `validator_declines_only_once_it_could_complete_a_quorum` in `crates/replica/src/state_transfer/tests/mod.rs`.

**Cost.** A validator without data opens its API only once the rest of a quorum has answered. It could serve nothing before that.
