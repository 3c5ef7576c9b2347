# Restoring one file halts a network that was settling

**Found by** a model that wrote none of the code, on real processes. No release has this bug.

**Symptom.** All validators had rebuilt without one segment, and later lost the following ones. After the restore of the first, their assembled height fell from 3640 to 3500, and nothing settled.

**Cause.** The second rebuild assumed that the segments still had everything that the existing index covered.

**Fix.** `check_indexed_log` first reads every indexed or pending batch, and every assembled header. If one is unreadable, the node keeps its index and `incomplete-segments`, and starts.

**Test.** `the_batch_index_is_kept_while_an_indexed_copy_is_absent_or_truncated` in `crates/storage/tests/storage/rebuild.rs`.

**Cost.** A second rebuild reads the log once more. An absent or truncated file is normally detected with one read per segment, but damage inside a file makes each start read the log up to it. If a covered record is lost for good, the restored batches are indexed only after the operator deletes the checkpoint.
