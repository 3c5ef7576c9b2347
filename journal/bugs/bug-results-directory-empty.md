# An empty results directory prevented every start after a change

Found by a model that wrote none of the code.

**Symptom.** After a change, a kill between two `mkdir` calls, or `rm -r data/results/*`, made every start fail with `cannot list .../segments`.

**Cause.** The check for the previous epoch took the directory's existence for a complete store, and opened it read-only, which recovers from nothing.

**Fix.** A store without `segments/` is empty. Any other is opened writable, as execution does a moment later.

**Test.** `results_that_every_node_has_lost_are_certified_again_by_new_keys` in `crates/cli/tests/epoch_recovery` empties one node's directory.

**Cost.** None.
