# One bad sector stopped `archive` for good

**Found by** a model that wrote none of the code.

**Symptom.** Every run failed at the same sealed segment and archived nothing, although the node had repaired its records.

**Cause.** The command ended at its first error, oldest segment first.

**Fix.** An unreadable segment stays, the others are archived, and the command names it and exits with 1. Copying it with zeros was rejected: the read error may be temporary, and the page may hold the only copy of a record.

**Tests.** `a_segment_with_a_bad_sector_does_not_stop_the_later_ones` in `crates/storage/tests/storage/archive.rs`.

**Cost.** That segment stays until the operator moves it away.

**Deleted or renamed since.** `a_segment_with_a_bad_sector_does_not_stop_the_later_ones`, in 222d7767.
