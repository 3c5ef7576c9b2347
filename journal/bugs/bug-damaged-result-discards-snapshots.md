# One corrupt result record made a restart replay the whole log

**Found by** a model that wrote none of the code.

**Symptom.** A bit was flipped in a result record after the last checkpoint of its store. The restart ignored both intact snapshots, and executed the log from height 1.

**Cause.** The scan of the store's tail skips a damaged record, so its height was absent, and no snapshot above an absent record was loaded.

**Fix.** If that scan has skipped damage, a snapshot up to the highest stored record is loaded. The absent records below it count as damaged, since they were synced before it, and are fetched from peers.

The first attempt did not ask for damage. After the loss of `batches/gap` during a backfill, it would have counted records that the node never had as held. The node simulator failed on it with a panic, which was an older bug:
the scan read an index entry that was erased only in memory as an intact record of no bytes. Both are fixed.

**Test.** `restart_resumes_at_the_snapshot_above_a_corrupt_result_record`.

**Cost.** A record that every node has lost in this way is no longer computed again by accident. Deleting `results/` does that.
