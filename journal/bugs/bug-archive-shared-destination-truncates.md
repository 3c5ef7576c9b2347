# Two runs of `archive` could publish a truncated segment

**Found by** a model that wrote none of the code.

**Symptom.** Two nodes with equal segments archived into one directory. One run exited with 0, and its segment was replaced by the other's partial copy.

**Cause.** Equal segments have one name, and so had one temporary name. A run compared one file and renamed another.

**Fix.** Each copy has a random temporary name, as has every `write_atomically`. A run locks its copy, and first deletes the unlocked ones that killed runs have left. Safety does not depend on the lock: if a copy is deleted, its rename fails.

**Tests.** `concurrent_copies_of_equal_segments_are_complete` in `crates/storage/tests/storage/archive.rs`.

**Cost.** One listing of the archive directory per run.

**Deleted or renamed since.** `concurrent_copies_of_equal_segments_are_complete`, in 222d7767.
