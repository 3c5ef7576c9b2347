# An index rebuild kept the whole log in memory

**Found by** a model that wrote none of the code.

**Symptom.** A rebuild needed several hundred bytes of memory per batch. During a backfill, it dropped the entries of the filled part.

**Cause.** There was no rebuild as such: every stored batch became pending, and assembly started again at height 1. Assembly also skips the blocks below a transferred snapshot.

**Fix.** `BatchStore::rebuild_lost_index` writes each batch's digest, parent and location to a temporary file per lane, and then walks the stored headers. A block's digests alone select its batches. Up to 65,536 absent batches are left to the repair.

The walk first ended at a damaged header. It now passes absent headers if it finds every batch from the lane tips of the next header down to those of the previous one. Otherwise the node may merely be catching up, so it ends there.
`a_rebuild_continues_after_a_damaged_header` and `a_rebuild_passes_absent_headers_only_if_it_has_their_batches` test that.

**Still open:** the assembled height stays below the damaged tip of an idle lane, or a damaged header one of whose batches is damaged too, and nothing is rebuilt if the last header is damaged. The later batches then wait in memory. `a_rebuild_uses_the_headers_below_a_damaged_last_one` is expected to fail. `audit` also keeps the headers in memory if the checkpoint is lost.

**Tests.** `a_rebuild_leaves_only_the_unordered_batches_pending_and_indexes_no_fork` and `a_rebuild_during_a_backfill_restarts_the_backfill` in `crates/storage/tests/storage/rebuild.rs`.

**A wrong guess.** The old rebuild seemed to drop the batches of a retired key too. A test of that passed on 0.4.0: a batch is verified with the keys of its own epoch.

**Cost.** 80 bytes of temporary disk space per batch. The rebuild still reads the whole log.

**Deleted or renamed since.** `a_rebuild_continues_after_a_damaged_header`, `a_rebuild_passes_absent_headers_only_if_it_has_their_batches`, in 07e753a1.
