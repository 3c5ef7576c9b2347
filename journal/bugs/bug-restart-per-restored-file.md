# A gradual restore restarts a validator once per file

**Found by** a model that wrote none of the code, on real processes. No release has this bug.

**Symptom.** With one of three validators stopped, four files returned to another, 7 s apart. It rebuilt its index four times, and settlement paused for 26 to 27 s in total.

**Cause.** A thread that e0528ac6 added restarted the node once the files had not changed for 2 s, even if the quorum needed the node.

**Fix.** The thread is deleted. A restored file of headers or results is indexed at the next start.

**Test.** `crates/storage/tests/storage/restored_segments.rs` covers that start. No test asserts the absence of a restart.

**Cost.** The operator must restart the node after a restore, and [for batches delete the checkpoint](bug-restored-file-ignored-after-rebuild.md).
