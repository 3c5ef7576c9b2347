# A correct leader was blamed as resigned

**Found by** a model that wrote none of the code, in an audit of relaxed tests.

**Symptom.** In a term's second view, every validator blamed a correct leader at once. The simulator's checker excused every such blame. With that removed, 4 of 4,000 seeds failed.

**Cause.** A blame names only the successor, and any blame of the leader counted as its resignation. The leader may have sent it in an earlier view of the term, which had no leader or a failed one.

**Fix.** From protocol version 3 on, only a blame that follows the leader's copy of the entry certificate counts. A validator forgets its own blames when it enters a view, so its state has no old one, and a true resignation is sent again. A new message would have needed a transport version, and the order on a connection gives the same fact. The checker now excuses only the stated rule: a second leader whose view began over Δ after the first one's.

**Test.** `a_blame_from_before_the_leader_entered_its_view_is_no_resignation` and `a_blame_is_sent_again_only_for_a_reason_of_the_present_view` in `crates/consensus/tests/rules/election.rs`, and the simulator's check of blames.

**Cost.** None. The earlier blame still counts toward a certificate, so f Byzantine validators can use it, like any correct validator's.
