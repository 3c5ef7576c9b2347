# A late checkpoint of the previous process stops the uploads

**Found by** a model that wrote none of the code.

**Symptom.** After a restart during a slow write, the node reported "another node writes to it" for good.

**Cause.** Any checkpoint of another process after the first connection counted as a second writer.

**Fix.** It counts so only once this process has written a checkpoint. An earlier write cannot succeed after that, since checkpoints are create-only.

**Test.** `a_late_checkpoint_of_the_previous_process_is_adopted` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** None.
