# The repair of a corrupt snapshot could stop the node

**Found by** the node simulator, in one of its first 200 seeds.

**Symptom.** The node exited with `cannot write a snapshot: No such file or directory`.

**Cause.** The writer tested whether the current snapshot exists, and then renamed it. The scan deletes a corrupt snapshot, and can do so between those two calls.
That seed could not be replayed, since runs then still [depended on the program's path](../node-simulator.md#exact-replay), so the cause was found by reading.

**Fix.** The writer renames the file, and accepts that it is absent.

**Test.** `writer_succeeds_while_the_scan_deletes_a_corrupt_snapshot` in `crates/storage/tests/storage/snapshots.rs`. It failed before the fix.

**Cost.** None.
