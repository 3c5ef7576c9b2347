# A failed read of `owner` lets a follower take another follower's store

**Found by** a model that wrote none of the code.

**Symptom.** A follower had the location of a stopped follower's store, which answered 503 to reads of `owner`. It overwrote that object, and the store then refused its own node.

**Cause.** A failed request counted as a missing object. The fallback compares the member in the newest checkpoint, which is the same for all followers.

**Fix.** The failure stays an error, unless the manifest shows that the node has used the store, or the newest checkpoint names this validator.

**Test.** `a_failed_read_of_the_owner_admits_no_other_node` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** To restore a follower whose `owner` fails every request, the operator must first delete that object.
