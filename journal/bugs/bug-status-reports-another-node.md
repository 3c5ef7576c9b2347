# `status --dir` reported another node

Found by a model that wrote none of the code.

**Symptom.** A follower had failed to start because a validator had its port. `status --dir follower` printed the validator's report and exited with 0.

**Cause.** The command took whatever answered at the configured address for the node of the directory.

**Fix.** The report has the node's transport key. The command requires the directory's chain id, and a key file with that key. A node before 0.5.0 reports no key, so only its chain id is compared.

**Test.** In `crates/cli/tests/monitoring`: `report_of_another_node_is_refused`.

**Cost.** `--dir` needs read access to the genesis file and the node's key files; `--address` needs none.
