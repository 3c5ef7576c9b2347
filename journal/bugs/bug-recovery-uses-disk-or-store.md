# A recovery abandons blocks that a node's disk and store have together

**Found by** a model that wrote none of the code.

**Symptom.** A survivor lacked blocks that its store had, and had later ones. The decision ended at the disk's gap, or after a restore at the store's end.

**Cause.** `inspect` saw only the sealed blocks that the disk's manifest listed.

**Fix.** `inspect` and `apply` compare the two chains, and read them as one log. `apply` counts the blocks that the disk lacks as evicted.

**Test.** `recovery_keeps_every_block_that_a_disk_or_a_store_has` in `crates/node/tests/recovery/stores.rs`.

**Cost.** `apply` needs the store. One case [stays open](../stores-in-a-recovery.md#what-stays-open).
