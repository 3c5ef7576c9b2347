# `recovery apply --dir` removes the later changes from an exported genesis file

**Found by** a model that wrote none of the code.

**Symptom.** The file returned to epoch 0, and the member's commands could not connect.

**Cause.** Both `genesis.toml` and `known-changes` were always rebuilt from the decision.

**Fix.** If the genesis file lists the recovery, it keeps its changes, and so does `known-changes` if they verify.

**Test.** `decision_keeps_the_later_changes_of_an_exported_genesis_file` in `crates/node/tests/recovery/main.rs`.

**Cost.** None.
