# `confirm-log` dropped a lock of the continued chain

**Found by** a model that read the code.

**Symptom.** After a recovery, a validator voted above the agreed block, and stopped before it had assembled a later one. `member confirm-log` with the agreed hash then exited with 0 and dropped the new lock, so the node could vote against a committed block. That held for a node that had joined by itself, and for a repeated confirmation. No fork was produced from it.

**Cause.** The command assumed that every lock predates the recovery.

**Fix.** It refuses if the validator has joined, its write-ahead log has a lock or a header above the block, and one of two files shows that this log dates from the recovery:
`lost-disk`, which exists until the node has assembled a block dated after it rejoined; or the new `wal/confirmed-block`, with the same hash. A node with evidence of a fork is exempt, since its lock may be the other chain's.

**Tests.** `confirmation_is_refused_after_a_node_has_rejoined_and_voted` and `repeated_confirmation_is_refused_after_a_node_has_voted` in `crates/cli/tests/epoch_recovery/forks.rs`. They combine a real write-ahead log with the node's earlier stores, instead of timing a stop.

**Cost.** A second recovery from the same block, or while `lost-disk` exists, needs `data/wal` moved away first.

**Limits.** A node that was started without step 4 or 5 of the manual has neither file, and the command treats it as in step 4.
