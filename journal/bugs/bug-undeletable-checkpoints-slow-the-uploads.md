# On a bucket that refuses deletions, each checkpoint takes longer than the last

**Found by** a model that wrote none of the code.

**Symptom.** Checkpoint n sent about n deletions. With 20 ms per request, the backlog was 98 s after 120 s. Two models found it.

**Cause.** Each commit listed all checkpoints and tried to delete all but the newest. Each backup did the same with the parts, and each probe listed all checkpoints.

**Fix.** A listing starts 16 numbers below the known checkpoint, and deletions stop at the first failure, which is logged once. After a refused deletion of a part, a backup retries only that one, and lists nothing unless a sampled part is damaged. The parts are deleted 16 at a time between the uploads. The client sends `DELETE`, since some services refuse `DeleteObjects`.

**Test.** `a_commit_does_not_retry_every_refused_deletion` and `the_requests_of_a_backup_do_not_grow_with_the_age_of_the_store` in crates/storage/tests/storage/store_requests.rs.

**Cost.** If deletions are allowed later, the older checkpoints stay. While they are refused, only the sample of each backup finds a missing part.
