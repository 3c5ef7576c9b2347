# A restarted node whose clock was behind its log served a revoked credential

**Found by** a model that wrote none of the code, at dd28f8a.

**Symptom.** A follower without its upstream was restarted with a clock 25 s slow, or with a log dated 35 s ahead. When its clock reached its last block, it became current without any peer, and served a credential 15 to 24 s after `credential revoke` had returned. That breaks S5 and A6.

**Cause.** A timestamp after the start counted as proof of a block from after the start. With no observed block, the age of the state was that of its timestamp.

**Fix.** A node is current only once its certified state includes a block that it has received in this run. The age without an observed block is unknown.

**Test.** `restarted_follower_with_a_slow_clock_is_not_current_without_an_upstream` in `crates/cli/tests/change_guards/timing.rs`.

**Cost.** A node may become current one block later, up to a second on an idle network. A validator still cannot tell a block that was dated ahead, and reaches it only after that date, from a new one.
