# Restored headers stayed reported as damaged

**Found by** a model that wrote none of the code.

**Symptom.** A validator whose header segment was restored while it was stopped counted as faulty for about 30 s at `scan_mib_s = 1`, and blocked a removal.

**Cause.** The scan cleared each saved header only after it had verified that block's batches, at `scan_mib_s`.

**Fix.** When the scan starts, it clears all saved headers that are readable, and then verifies their batches.

**Test.** `restored_headers_are_cleared_before_their_batches_are_verified` in `crates/cli/tests/change_guards/known_damage.rs`.

**Cost.** One more read of each saved header, and up to 4,096 headers in memory. Headers that become readable while the node runs are still cleared one block at a time.
