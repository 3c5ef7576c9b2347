# After `restore`, `recovery apply` does nothing, and the node cannot start

**Found by** a model that wrote none of the code.

**Symptom.** `apply` said "can be started", and the start failed because `genesis.toml` lacked the recovery.

**Cause.** The recovery in the restored manifest counted as a finished application.

**Fix.** Unless the directory has that decision, `apply` writes the files outside `data/`.

**Test.** `decision_completes_the_directory_of_a_node_that_was_restored_after_it` in `crates/node/tests/recovery/stores.rs`.

**Cost.** None.
