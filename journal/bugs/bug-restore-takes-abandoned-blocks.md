# `restore` joins abandoned blocks with the continued chain

**Found by** a model that wrote none of the code.

**Symptom.** The store answered 503 for its checkpoints. The restored node had the blocks that a recovery had abandoned, below those of the continued chain. No release had this bug.

**Cause.** Unavailable checkpoints counted as damaged, so no recovery was known. A segment that contradicted the abandoned ones then counted as a hole, and the next one was appended.

**Fix.** A store with two unavailable checkpoints, or with one and no readable one, counts as down. After a contradiction, only a linked segment is appended.

**Test.** `restore_fails_while_the_checkpoints_are_unavailable` and `segments_of_two_chains_are_not_joined_without_a_checkpoint` in `crates/node/tests/recovery/stores.rs`.

**Cost.** None.
