# The new hosts of two of five validators replayed the whole log

**Found by** a model that wrote none of the code.

**Symptom.** After a change that moved two validators, a new host executed from height 1, although all three others offered one snapshot.

**Cause.** The replaced nodes are sources, since they may have the last blocks. They also counted toward the majority that a snapshot of an earlier epoch needs, so three offers of six were too few.

**Fix.** A validator counts only the present validators. A retired node supplies chunks, but its offer or denial decides nothing. See [the decision](../snapshot-choice.md).

**Test.** `replaced_nodes_do_not_count_toward_the_majority_of_sources` in `crates/replica/src/state_transfer/tests/mod.rs`.

**Cost.** None.
