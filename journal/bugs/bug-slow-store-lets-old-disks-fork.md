# Old disks fork the chain if their stores are slow

**Found by** a model that wrote none of the code.

**Symptom.** With 1 s per request, validators voted from old disks. The project's own test had been changed to repeat each start until the check succeeded.

**Cause.** A timeout of 2 s, or any error, counted as a passed check.

**Fix.** The check is repeated until the store answers. Until then consensus does not rely on the disk ([the design](../stores-in-a-recovery.md)).

**Test.** `a_disk_that_its_store_has_not_vouched_for_needs_peers_whose_disks_are_checked` in `crates/consensus/tests/rules/recovery.rs`, the node simulator's `store-recovery`, and `validators_whose_stores_are_ahead_of_their_old_disks_wait_instead_of_forking` in `crates/cli/tests/tiering.rs`, which starts all validators once again.

**Cost.** A network that restarts as a whole while most stores are down waits for them, or for `vatrena store confirm-disk`.
