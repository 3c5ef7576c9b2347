# An index rebuild kept the whole log in memory, and dropped the batches of a retired key

**Found by** models that wrote none of the code: the memory was a known limit, and the retired key turned up during its fix.

**Symptom.** A rebuild needed several hundred bytes of memory per batch. After a validator's key was replaced, it also discarded that lane's older batches; if every node had lost its index, no peer could supply them, and the ledger halted. During a backfill, it dropped the entries of the filled part.

**Cause.** There was no rebuild as such: every stored batch became pending, and assembly started again at height 1. Assembly verifies pending batches with the current keys, and skips the blocks below a transferred snapshot.

**Fix.** `BatchStore::rebuild_lost_index` writes each batch's digest, parent and location to a temporary file per lane, and then walks the stored headers. A block's digests alone select its batches. Up to 65,536 absent batches are left to the repair. One damaged entry at the end of a lane causes no rebuild.

**Still open:** the walk ends at a damaged header, and the assembled height stays below the damaged tip of an idle lane. The later batches then wait in memory. `a_rebuild_continues_after_a_damaged_header` is expected to fail. `audit` also keeps the headers in memory if the checkpoint is lost.

**Tests.** `a_rebuild_leaves_only_the_unordered_batches_pending_and_indexes_no_fork` and `a_rebuild_during_a_backfill_restarts_the_backfill` in `crates/storage/tests/storage/rebuild.rs`; `a_lost_batch_index_is_rebuilt_after_a_key_replacement` in `crates/cli/tests/epochs.rs`.

**Cost.** 80 bytes of temporary disk space per batch. The rebuild still reads the whole log.
