# `recovery apply` without an index volume keeps the abandoned chain's runs

**Found by** a model that wrote none of the code.

**Symptom.** `data/sequence-index` or `data/feed-index` is a volume that is not mounted during `apply`, which succeeds. With the first, the node later computes another result than the quorum, and exits with status 5. With the second, its statements fail.

**Cause.** The runs above the kept height are removed once, and a run does not name its chain.

**Fix.** The removal writes an empty file `recovery-N` into each index directory, and every start repeats it where that file is missing. The manifest says which recoveries have such markers.
Those of 0.6.0 and of a restore from the object store have none, since a removal would then discard the runs of the agreed chain.

**Test.** `index_volume_that_was_unmounted_during_a_recovery_keeps_no_abandoned_run` in crates/storage/tests/storage/quarantine.rs.

**Cost.** A copy of an index directory without its markers is rebuilt from the kept block on.
