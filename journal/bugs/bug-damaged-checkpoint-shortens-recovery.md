# A damaged checkpoint drops sealed blocks from a recovery

**Found by** a model that wrote none of the code.

**Symptom.** After one flipped bit in the newest checkpoint, `restore`, `inspect` and `decide` ended two blocks early, without a warning.

**Cause.** The reader took the next older checkpoint for the newest.

**Fix.** The commands name the damaged checkpoint, and find the later segments in the listing of `log/` ([the design](../stores-in-a-recovery.md)). `decide` refuses if the last of those is unreadable.

**Test.** `a_restore_has_the_segments_that_no_intact_checkpoint_lists` in `crates/storage/tests/storage/store_checks.rs`, and `unreadable_last_segment_is_refused_and_named` in `crates/node/tests/recovery/stores.rs`.

**Cost.** Two listings per command, and per start.
