# A recovery abandons blocks that an old disk has, but had not assembled

**Found by** a model that wrote none of the code.

**Symptom.** The store had lost the segment of block 4, and had the blocks 5 to 8. The disk had block 4 unassembled. The decision ended at block 3.

**Cause.** The node takes every block up to the last one that its disk lacks from its index or its store, and an unassembled batch is in neither.

**Fix.** `inspect` indexes those batches in memory, by the digests of the disk's headers, and `apply` writes the entries. The checkpoint defines the index's layout, so no lane count is needed.

**Test.** `unassembled_block_of_an_old_disk_replaces_a_lost_segment` in crates/node/tests/recovery/stores.rs.

**Cost.** None.

**Open.** A disk that has also lost the checkpoint of its batches is not covered: the decision still ends at block 3 in the expected failure `unassembled_block_replaces_a_lost_segment_without_the_checkpoint_of_its_batches`.
Indexing only in memory would be worse, by a reading of the code. The next start rebuilds the index above the evicted height, which `apply` has raised, so the decision would keep a block that no node serves. A fix needs `apply` to rebuild the index first.
