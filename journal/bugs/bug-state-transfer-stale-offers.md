# A state transfer never ended if it had to wait for offers and snapshots were frequent

**Found by** a model that wrote none of the code, at dd28f8a.

**Symptom.** An empty follower with one of two upstreams down had no state after 100 s, while the other took a snapshot every 1.5 s. That breaks P5.

**Cause.** A source was asked only until it had answered. Without a majority, the choice came 10 s later, among snapshots that the source had since deleted. Each later round did the same.

**Fix.** Until the choice, every source is asked each second, and only its last answer counts. An answer that arrives after the choice withdraws nothing, since a source could otherwise escape the count of its failures.

**Test.** `the_choice_after_the_wait_for_a_majority_is_among_present_offers` in `crates/replica/src/state_transfer/tests`.

**Cost.** Up to ten more small requests per source and round. A source that replaces both snapshots faster than one can be downloaded still cannot serve a transfer.
