# A gradual restore restarts a validator once per file

**Found by** a model that wrote none of the code, on real processes. No release has this bug.

**Symptom.** With one of three validators stopped, four files returned to another, 7 s apart. It rebuilt its index four times, and settlement paused for 26 to 27 s in total.

**Cause.** A thread that e0528ac6 added restarted the node once the files had not changed for 2 s, even if the quorum needed the node.

**Fix.** The thread is deleted. A restored file is indexed at the next start.

**Test.** `restarted_node_indexes_copies_that_are_restored_after_a_rebuild` in `crates/cli/tests/storage.rs` covers that start. No test asserts the absence of a restart.

**Cost.** The operator must restart the node after a restore.
