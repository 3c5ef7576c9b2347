# A rebuilt index of the results was not saved

**Found by** a model that wrote none of the code.

**Symptom.** After one completed rebuild, every start until the next snapshot rebuilt the index again. Without the archive, the node did not start.

**Cause.** Only a sync wrote the checkpoint, and the results are synced at a snapshot or a boundary.

**Fix.** `HeightStore::open` writes the index and the checkpoint after a rebuild that has read a sealed segment.

**Tests.** `a_rebuilt_height_index_is_saved_when_the_store_opens` in `crates/storage/tests/storage/rebuild.rs`.

**Cost.** One checkpoint during such a start.
