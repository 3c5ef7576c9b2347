# `confirm-log` dropped a lock of the continued chain

**Found by** a model that wrote none of the code. No release has this bug.

**Symptom.** In a recovery, a validator was started without step 4 or 5 of [the manual](../../docs/monitoring.md#a-fork). It voted above the agreed block, and was killed before it had stored a later one.
`member confirm-log` with the agreed hash then dropped the new lock, and the chain forked.

**Cause.** The command assumed that every lock predates the recovery. A first fix inferred the opposite from two marker files. This node had neither, and [others had one beside an old lock](bug-confirm-log-refuses-first-recovery.md).
A node's own files cannot show when the members began a recovery.

**Fix.** The inference and `wal/confirmed-block` are deleted. Step 3 prints the hash as `HASH@TIME`, so the members also agree on a time at which every node was stopped.
The command drops a lock or a header above the block only if the write-ahead log was last modified by that time, and that time is not in the future.

**Safety argument.** The chain continues only after the agreed time. Every start truncates the write-ahead log, which sets its modification time. So a validator with an older log has not run since, and has signed nothing on the continued chain,
not even a commit vote for an old lock. Two other logs need no time: one that still shows lost data, since its validator has signed nothing with it (C7), and one without a lock or a header above the block, since a vote follows their sync (C1, C3).
Any other access to the file, such as a copy, makes it newer, which only causes a refusal.

**Tests.** In `crates/cli/tests/epoch_recovery/forks.rs`, `confirmation_is_refused_after_an_unconfirmed_node_has_voted`, `confirmation_is_refused_after_a_node_has_run_with_an_old_lock` and `evidence_of_a_fork_does_not_permit_dropping_a_new_lock` fail without the fix.
Two others cover a node that has rejoined, and a repeated confirmation. They combine a real write-ahead log with the node's earlier stores, instead of timing a stop.

**Cost.** The agreed value is longer. If a node with such a lock is started or copied between steps 3 and 4, step 3 must be repeated.

**Limits.** The command trusts the time as it trusts the hash: it cannot check that every node was stopped then. It compares two hosts' clocks, so a node's clock must not be behind the other by more than the time from step 3 to its vote.

**Deleted or renamed since.** `confirmation_is_refused_after_a_node_has_run_with_an_old_lock`, `confirmation_is_refused_after_an_unconfirmed_node_has_voted`, `evidence_of_a_fork_does_not_permit_dropping_a_new_lock`, in 5ee3083d.
