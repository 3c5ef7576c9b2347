# A restart cleared known damage, so a change removed the last holder of a batch

**Found by** a model that wrote none of the code.

**Symptom.** Two of three validators had the same damaged batch, and `change submit` refused to remove the third. After their restart, `damaged_data` was gone and the removal succeeded. The settled payment could then not be looked up. The same happened without a restart if only a lookup, not the scan, had met the damage.

**Cause.** An empty set in memory was taken to mean that no damage is known. A restart or a change emptied the scan's set of unrepaired records until the next pass reached them, and damage that a read found never entered it.

**Fix.** The scan saves the set in `scan/unrepaired` when it changes, and loads it before the API starts. It adds the batches and headers that reads found corrupt. A record leaves the set once a read of it succeeds, so a stale file has no lasting effect. A batch whose archive becomes unavailable no longer counts as repaired.

**Tests.** `crates/cli/tests/change_guards/known_damage.rs`: each covers a restart, a change, and a repair while the node is stopped.

**Cost.** Up to four synced writes a second while the set changes. A validator now also counts as faulty for damage that a read found. The scan saves between two blocks, at most every 250 ms: a crash forgets what it found since, and any stop what a read found since. That damage, and that in a lost file, is unknown until the next read or pass.
