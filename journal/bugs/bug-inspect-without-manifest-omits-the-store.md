# Without a manifest, `inspect` omits all evicted blocks

**Found by** a model that wrote none of the code.

**Symptom.** With `manifest/` moved away, the decision ended at block 31 of 136, although the store was intact.

**Cause.** The store was opened only if the manifest listed a sealed block.

**Fix.** `inspect` and `apply` always read a configured store. `audit` does so if the manifest is lost.

**Test.** `recovery_keeps_every_block_that_a_disk_or_a_store_has` in `crates/node/tests/recovery/stores.rs`, which draws lost manifests.

**Cost.** None.
