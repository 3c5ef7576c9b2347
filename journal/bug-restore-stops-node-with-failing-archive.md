# A restored file stops a validator while the reads of another archive fail

**Found by** a model that wrote none of the code, on real processes. No release has this bug.

**Symptom.** Three validators settled while reads of a second archive failed with `EIO`. After the restore of a skipped segment, each waited with closed ports until the reads recovered.

**Cause.** The second rebuild assumed that a file that can be opened can be read, and deleted the checkpoint before its scan.

**Fix.** The node [first reads what its index covers](bug-second-rebuild-discards-usable-index.md). It deletes the checkpoint only after the scan has succeeded, and otherwise starts with it.

**Test.** `the_batch_index_is_kept_while_the_reads_of_an_indexed_copy_fail` in `crates/storage/tests/storage/rebuild.rs`.

**Cost.** The restored batches are indexed only at a start after the reads have recovered.
