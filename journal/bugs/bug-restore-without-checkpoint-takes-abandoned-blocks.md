# After a recovery, a restore without any checkpoint ends with abandoned blocks

**Found by** a model that wrote none of the code.

**Symptom.** It was found by reading. In a test, the restored log had the abandoned blocks and lacked the continued ones.

**Cause.** Only a checkpoint told the listing of a recovery, so the first segment at a height won.

**Fix.** A segment whose views have a later recovery number replaces the blocks from its first height on. If the store has no such segment, the node's stored decision cuts the log at its start, as before.

**Test.** `restore_without_a_checkpoint_takes_the_continued_chain` in crates/node/tests/recovery/stores.rs.

**Cost.** Unlisted segments that overlap are all opened.
