# A second `confirm-log` with a reprinted time dropped a new lock

**Found by** a model that wrote none of the code. No release has this bug; 8948a30 introduced it.

**Symptom.** A confirmed validator voted on the continued chain, and was killed. Against step 3 of the manual, its operator printed `HASH@TIME` again while the peers ran, and confirmed that value. The lock was dropped, and the chain forked.

**Cause.** The [agreed time](bug-confirm-log-drops-new-lock.md) had replaced `wal/confirmed-block`, although that file proves that a lock followed a confirmation.

**Fix.** The command writes that file again, and refuses if either check fails. On a node without a confirmation, it still has to trust the time.

**Test.** `repeated_confirmation_with_a_later_time_is_refused_after_a_node_has_voted` in `crates/cli/tests/epoch_recovery/forks.rs`.

**Cost.** A second recovery from the same block needs that file deleted.

**Deleted or renamed since.** `repeated_confirmation_with_a_later_time_is_refused_after_a_node_has_voted`, in 5ee3083d.
