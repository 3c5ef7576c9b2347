# `confirm-log` refused a first recovery

**Open.** **Found by** a model that wrote none of the code.

**Symptom.** A validator had lost `data/blocks`, kept its write-ahead log, and fetched the headers. `member confirm-log` failed with "the network has continued", although it had not. [An unreleased fix](bug-confirm-log-drops-new-lock.md) had introduced this.

**Cause.** The command took `lost-disk` as proof that the write-ahead log dates from the recovery. A node also writes that file beside an old log.

**Attempt.** 5f5b7b3 made the command ignore that mark, and was reverted: a late `confirm-log` on such a node dropped a new lock, and the chain forked. The refusal also hits a node that voted during the backfill after an earlier disk replacement.

**Test.** The expected failure `first_confirmation_is_accepted_after_a_node_has_lost_only_its_headers` in `crates/cli/tests/epoch_recovery/forks.rs`.

**Recovery.** If the network has not continued, move `data/wal` aside first, as for a second recovery.
