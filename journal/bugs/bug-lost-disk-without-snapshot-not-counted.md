# A lost disk was not counted if the peers had no snapshot

Found by a model that wrote none of the code.

**Symptom.** A validator that fetched the log from height 1 after losing its disk counted as correct.

**Cause.** The loss was inferred from a snapshot transfer or a gap in the log, and this path has neither.

**Fix.** After a start without a write-ahead log, the validator is faulty until it has assembled a block dated `availability_ttl_ms` after its start-up, as the protocol's model says.

The state was first kept in memory, so a restart or a change during the fetch cleared it. The file `data/lost-disk` carries it over.

**Tests.** `lost_disk_counts_without_a_snapshot_until_a_later_block_is_assembled`, and `lost_disk_counts_after_a_restart_until_the_log_is_complete` in `crates/cli/tests/storage.rs`.

**Cost.** Such a validator is `degraded` for at least `availability_ttl_ms`, from its last start.
