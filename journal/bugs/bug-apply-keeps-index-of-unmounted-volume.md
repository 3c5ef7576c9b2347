# `recovery apply` without an index volume keeps the abandoned chain's runs

**Open.** **Found by** a model that wrote none of the code.

**Symptom.** `data/sequence-index` or `data/feed-index` is a volume that is not mounted during `apply`, which succeeds. With the first, the node later computes another result than the quorum, and exits with status 5. With the second, its statements fail.

**Cause.** The runs above the kept height are removed once, and a run does not name its chain.

**Fix.** None. A marker with the count of recoveries in each index directory would do, but must also handle restored directories and those of earlier releases. It is untried.

**Workaround.** Delete the files of that volume. The node rebuilds them.

**Test.** `index_volume_that_was_unmounted_during_a_recovery_keeps_no_abandoned_run` in crates/storage/tests/storage/quarantine.rs is expected to fail.
