# A rebuild during a partial restore fetches the archived log, and fills the disk

**Fixed in 0.6.0** for batches by [the manifest](../manifest.md), which has the assembled height. Test: `files_that_are_restored_after_a_rebuild_are_indexed_without_a_restart`. The rest describes 0.5.0.

**Found by** a model that wrote none of the code, on real processes. It has no test: one with three validators and a high `min_free_disk_mib` showed the fetch in only 9 of 11 runs.

**Symptom.** A node with 7 MiB free rebuilds its batch index while its 11 MiB archive has the headers but no batches. It fetches them from peers until the disk is full, and exits with 1. It fails again after the restore, and `archive --keep 0` archives nothing.

**Cause.** The tip of a lane that has since been idle is absent, so `index_blocks` leaves the assembled height near 0. Assembly then fetches every later batch, without the `has_disk_space` check of a repair. That check cannot simply be added: a node with little space must still assemble new blocks.

**Workaround.** Finish a restore before starting a node that must rebuild an index.
