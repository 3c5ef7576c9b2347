# With little free space, one corrupt batch stopped the rebuild of the feed index

**Found by** a model that wrote none of the code.

**Symptom.** Below twice `min_free_disk_mib`, a node that rebuilt its feed index never fetched a corrupt batch, and kept answering that the index is being rebuilt.

**Cause.** Without spare space only required batches are repaired, and the feed indexer read batches as a client does.

**Fix.** It uses `FinalizedLog::read_batch_for_index`, which marks the repair of a corrupt batch as required. It requests nothing of an unavailable archive.

**Tests.** `crates/execution/src/tests/feed_repair.rs`.

**Cost.** The rebuild may fetch corrupt batches while space is low.
