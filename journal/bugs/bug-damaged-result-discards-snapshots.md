# One corrupt result record made a restart replay the whole log

**Found by** a model that wrote none of the code.

**Symptom.** A bit was flipped in a result record after the last checkpoint of its store. The restart ignored both intact snapshots, and executed the log from height 1.

**Cause.** The scan of the store's tail skips a damaged record, so its height was absent, and no snapshot above an absent record was loaded.

**Fix.** Before execution starts, the node fetches the skipped records below its snapshot from its peers. If it has no peer, or none supplies one for 10 s, it replays as before, which computes them again.

Two attempts failed. Both resumed at the snapshot at once, and listed the absent records as damaged.

- The first did not ask for evidence of damage. After the loss of `batches/gap` during a backfill, it counted records that the node never had as held. The node simulator failed on it with a panic, which was an older bug:
  the scan read an index entry that was erased only in memory as an intact record of no bytes.
- The second was committed, and another model broke it. If every node had lost the same record, nothing computed it again. The rebuild of the id index waited for it, and execution for the index, so the ledger halted.

**Test.** `restart_resumes_at_the_snapshot_above_a_corrupt_result_record`, `result_record_that_is_corrupt_on_every_node_is_computed_again` and `a_record_whose_entry_is_erased_in_memory_fails_the_scan`.

**Cost.** Such a start opens its API only after the fetch, or 10 s later. A record before the store's last checkpoint is only fetched from peers, [unless it halts execution](bug-corrupt-old-result-halts-execution.md).
