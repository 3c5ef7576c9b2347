# After a change and a recovery, an empty node executed the log from height 1

**Found by** a model that wrote none of the code.

**Symptom.** A replaced host or an admitted member logged `execution resumes height=0`, although all peers offered a snapshot.

**Cause.** A recovery creates the empty directory `results/segments`. After a change, the start took that for a store and opened it, which created a segment. The node then did not count as empty.

**Fix.** The start opens that store only if it has a segment.

**Test.** `node_with_empty_store_directories_starts_from_a_snapshot_after_a_change`.

**Cost.** None.
