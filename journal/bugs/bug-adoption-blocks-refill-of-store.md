# After a recovery, the refill of a store fills the disk and stops

**Found by** a model that wrote none of the code.

**Symptom.** A validator had an old disk with a budget of 32 MiB, and its store had lost its oldest segments. After the recovery it wrote about 22 of 45 MiB again, and then stayed `not_serving` with a full disk. No release had this bug.

**Cause.** [The node deleted no file](bug-apply-evicts-blocks-that-the-store-lacks.md) until it had checked every adopted segment. A repair stores the records from peers in the staging files, and relies on eviction to delete them.

**Fix.** The check ascends, so the store has every block below the suspect height. The node deletes the files of those blocks, and leaves the evicted height unchanged.

**Test.** `refill_of_adopted_segments_frees_the_files_of_the_rewritten_ones` in `crates/node/tests/recovery/stores.rs`.

A first version still evicted no block above the suspect height until the check had ended. Now `apply` records the store's last block in `adopted_height`, and eviction keeps only the files with a record between the suspect height and that block.
`later_blocks_are_evicted_while_an_adopted_segment_awaits_its_repair` tests this.

**Cost.** None.
