# A staged file stopped the nodes at the next change

Found by a model that wrote none of the code.

**Symptom.** Root prepared `node-2.key` for two validators that ran as another user. At the next change, of a quota, both exited with `Permission denied`, and payments stopped.

**Cause.** Entering an epoch read the whole directory again, and failed on any unusable file, even one that it did not need. An unfinished edit of `node.toml` or `genesis.toml` did the same.

**Fix.** An unusable `node-*.key` or `transport-*.key` is logged and ignored. The settings and the genesis file are read when the process starts, and kept across epochs.

**Test.** `unusable_staged_files_do_not_stop_a_node_at_a_change` in `crates/cli/tests/epoch_recovery`.

**Cost.** An edit of `node.toml` takes effect only with a restart of the process, as the manual says, and not at a change.
