# `member confirm-log` as root left files that the service could not open

Found by a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** After the command had run with sudo, every start failed with "Permission denied".

**Cause.** It replaces files, which then belonged to the caller.

**Fix.** It continues as the node's user before it opens a store, as `archive` does.

**Test.** `confirmed_log_belongs_to_the_user_of_the_node` in `crates/cli/tests/epoch_recovery`. It shows the bug only when root runs it.

**Cost.** Any user but root and the node's is refused.

**Deleted or renamed since.** `confirmed_log_belongs_to_the_user_of_the_node`, in 5ee3083d.
