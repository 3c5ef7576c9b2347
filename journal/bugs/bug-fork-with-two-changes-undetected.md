# A fork with a change on each chain left no evidence

Found by a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** Two restored hosts of three made their own change for an epoch. No node reported the fork while the third's chain was the longer one.

**Cause.** Peers exchanged only the epoch's number, as if it identified the change. Neither accepts the other's certificates after the boundary.

**Fix.** Peers send each other the change of the last epoch that both know. The node with the higher boundary verifies the other change, and compares it with its stored chain.
If that change does not verify, the node requests the earlier ones.

**Test.** `crates/replica/tests/change_sync.rs`. `fork_with_two_changes_on_each_chain_has_valid_evidence` in `crates/cli/tests/epoch_recovery` verifies the evidence; its fork is also found without the fix.

**Cost.** One change per direction of each new bulk connection, after epoch 0. The format of the messages is the same.
