# A validator with a hung batch volume counted as correct

Found by a model that wrote none of the code.

**Symptom.** All four validators said "1 more may fail" while the syncs of `data/batches` were blocked on one. Stopping another halted payments.

**Cause.** Only the write-ahead log was taken to matter to the quorum.

**Fix.** A sync of blocks, batches or results that lasts the progress timeout is a storage fault, which the validator reports to its peers.

**Test.** `blocked_sync_of_the_blocks_is_reported_with_its_path` and `blocked_syncs_count_as_faults_without_a_fork_warning`.

**Cost.** One more flag in the monitoring message.
