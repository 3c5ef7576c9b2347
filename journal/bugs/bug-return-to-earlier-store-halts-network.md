# A return to an earlier store marks an intact disk as lost

**Found by** a model that wrote none of the code.

**Symptom.** Two of three validators returned to their first stores, reported `data_lost`, and needed a recovery.

**Cause.** The first store had a higher checkpoint number, although it had fewer blocks.

**Fix.** The check [compares heights](bug-old-disks-fork-despite-their-stores.md).

**Test.** `a_disk_is_old_exactly_if_its_store_has_a_later_block` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** None.
