# A forked store hides the evicted blocks below the fork

**Found by** a model that wrote none of the code.

**Symptom.** After a recovery from a fork between the disks and their stores, no node served its evicted blocks, which both chains share. No release had this bug.

**Cause.** The node trusted the evicted blocks only if the store listed them in the entries that the manifest has. A new catalog replaces those entries.

**Fix.** The node also keeps them if the store's last evicted block is the parent of the disk's next one. It then reports no damage, which had counted as a fault until it had a new store.

**Test.** `evicted_blocks_stay_readable_only_below_the_fork_of_a_store` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** One read when a fork is found.
