# A validator whose volume blocked writes was healthy

**Found by** a model that wrote none of the code.

**Symptom.** With `data/blocks` frozen by `fsfreeze`, the validator stayed `healthy` and counted as no fault. With `data/results` frozen, it blamed the other members.

**Cause.** [The earlier fix](bug-hung-batch-volume-not-counted.md) assumed that a hung volume blocks a sync. A frozen one blocks the write before it.

**Fix.** The creation of a segment and each append are tracked like its syncs.

**Test.** `a_write_that_blocks_is_listed_as_open` in `crates/storage/src/segment.rs`.

**Cost.** One allocation and two short locks per append.

**Deleted or renamed since.** `a_write_that_blocks_is_listed_as_open`, in 4b3f2d8e.
