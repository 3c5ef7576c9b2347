# A damaged last index entry halted a ledger of one validator

**Found by** a model that wrote none of the code.

**Symptom.** After one flipped bit in a lane's last index entry, execution stopped before that batch, although the segments were intact. No release has this bug.

**Cause.** To [save a rebuild](bug-index-rebuild-exhausts-memory.md), start-up left a single damaged last entry to the repair, which assumes that a peer has the batch.

**Fix.** That exception is removed: a damaged last entry causes a rebuild from the segments.

Any other damaged entry is [restored in the background](bug-inner-index-entry-needs-peer.md).

**Tests.** `a_damaged_last_entry_is_restored_from_the_segments` in `crates/storage/tests/storage/rebuild.rs`.

**Cost.** One damaged last entry cost a read of the whole log, as in 0.4.0.

**Later.** The search in the background needs no peer, so start-up again leaves a lane's last entry to it if the entry before it is intact. The indexes of headers and results are still rebuilt.
Execution may wait 5 s and the search for that batch, and `audit` reports the entry like any other damaged one.
The tests are `one_damaged_entry_at_the_end_of_a_lane_needs_no_rebuild`, and `last_batch_entry_of_a_single_validator_is_restored_without_a_rebuild` in `crates/cli/tests/lost_paths.rs`.
