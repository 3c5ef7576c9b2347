# A restart rebuilt the feed index from the object store

**Found by** a model that wrote none of the code.

**Symptom.** After a rolling restart with slow stores, every `vatrena feed` failed after 30 s, while all nodes were ready.

**Cause.** The postings of up to 4,096 blocks are only in memory, and a restart rebuilds them from the log. The bound of an eviction considered the snapshots and the id index, but not the feed index.

**Fix.** An eviction keeps the blocks above the last run of either index. When a small disk requests a run of the id index, it requests one of the feed index too.

**Test.** `a_restart_needs_no_evicted_block_for_the_feed_index` and `a_requested_run_has_the_blocks_in_memory`.

**Cost.** One short run of the feed index whenever the log has grown by a sixteenth of the usable disk.
