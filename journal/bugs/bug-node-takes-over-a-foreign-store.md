# A node writes to another node's store if either is a follower

**Found by** a model that wrote none of the code.

**Symptom.** The newcomer was healthy, and the owner stopped uploading.

**Cause.** Only a checkpoint named its writer, and only if that was a validator.

**Fix.** The object `owner` has the member and the key. The node, `restore`, `inspect` and `apply` compare it, and no feed run goes to a foreign or forked store.

**Test.** `only_the_owner_writes_to_a_store_or_restores_it` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** One request per probe. A follower with a new key needs a new store, and a validator a genesis file or a store that has its key's change.
