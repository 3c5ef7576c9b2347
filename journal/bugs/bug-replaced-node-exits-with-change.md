# A replaced validator exited as the only holder of the change

Found by a model that wrote none of the code.

**Symptom.** A validator that moved to a new host formed the certified change, stored it, and exited, since its keys were retired. The other signers had crashed before its signature arrived, and stayed at the boundary.

**Cause.** A node passes a change on only after its restart, which a replaced node refused. The proof of Theorem 7 excused it as faulty, although it could be the last correct signer.

**Fix.** A node with retired keys runs as a follower that serves the change and its log. A validator that lacks the previous epoch accepts the replaced transport keys as sources, and gives them no data, as with a removed member.

**Test.** `replaced_node_hands_over_the_change_and_the_blocks_that_only_it_has` in `crates/cli/tests/epoch_recovery`.

**Cost.** The operator stops the old node. A node that lacks its new key logs that and runs as a follower, where it used to exit.
