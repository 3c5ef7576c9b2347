# `confirm-log` refused a first recovery

**Found by** a model that wrote none of the code.

**Symptom.** A validator had lost `data/blocks`, kept its write-ahead log, and fetched the headers. `member confirm-log` failed with "the network has continued", although it had not. [An unreleased fix](bug-confirm-log-drops-new-lock.md) had introduced this.

**Cause.** The command took `lost-disk` as proof that the write-ahead log dates from the recovery. A node also writes that file beside an old log.

**Fix.** In that case the file has the content `wal-kept`, and the command ignores it. It never replaces the mark of a lost log.

**Test.** `first_confirmation_is_accepted_after_a_node_has_lost_only_its_headers` in `crates/cli/tests/epoch_recovery/forks.rs`.

**Cost.** None.
