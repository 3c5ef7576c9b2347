# An index rebuild kept the whole log in memory

**Found by** a model that wrote none of the code.

**Symptom.** A rebuild needed several hundred bytes of memory per batch. During a backfill, it dropped the entries of the filled part.

**Cause.** There was no rebuild as such: every stored batch became pending, and assembly started again at height 1. Assembly also skips the blocks below a transferred snapshot.

**Fix.** `BatchStore::rebuild_lost_index` writes each batch's digest, parent and location to a temporary file per lane, and then walks the stored headers. A block's digests alone select its batches. Up to 65,536 absent batches are left to the repair.

**Still open:** the walk ends at a damaged header, and the assembled height stays below the damaged tip of an idle lane. The later batches then wait in memory. `a_rebuild_continues_after_a_damaged_header` is expected to fail. `audit` also keeps the headers in memory if the checkpoint is lost. One damaged entry at the end of a lane [causes a whole rebuild](bug-last-index-entry-halts-single-validator.md).

**Tests.** `a_rebuild_leaves_only_the_unordered_batches_pending_and_indexes_no_fork` and `a_rebuild_during_a_backfill_restarts_the_backfill` in `crates/storage/tests/storage/rebuild.rs`.

**A wrong guess.** The old rebuild seemed to drop the batches of a retired key too. A test of that passed on 0.4.0: a batch is verified with the keys of its own epoch.

**Cost.** 80 bytes of temporary disk space per batch. The rebuild still reads the whole log.
