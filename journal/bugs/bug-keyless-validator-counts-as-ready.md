# A node without its voting key counted toward the quorum of a change

Found by a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** A change replaced a voting key whose file was not on the node. `change submit` then sent the suspension of another member, and the network stopped.

**Cause.** Such a node keeps running to hand its log over, and its answer to `GetStatus` did not say that it cannot vote.

**Fix.** `Readiness` has `lacks_key`, also for a suspended member, and `change submit` does not count that node. `vatrena status` reports `node_retired` on it.

**Test.** `node_without_its_voting_key_does_not_count_toward_the_next_quorum` in `crates/cli/tests/change_guards`.

**Cost.** One field of `GetStatus`.
