# A merge of the feed index filled the disk at every start

**Found by** a model that wrote none of the code.

**Symptom.** With less free space than a due merge needed, the node exited, and again at each start.

**Cause.** Only the merges of the index of ids checked the free space. Snapshots did not either.

**Fix.** Both indexes use one limit, half of the free space. A snapshot above that limit first deletes the previous one, and is skipped if it still does not fit. Only skipping it would keep `archive` from freeing the log above the old snapshots.

**Tests.** `a_merge_waits_for_free_space` in `crates/storage/src/feed_index/tests.rs`; `a_snapshot_that_does_not_fit_costs_only_the_previous_one` in `crates/storage/src/snapshot_store.rs`.

**Cost.** On a nearly full disk, feeds search more runs, and there may be only one snapshot.
