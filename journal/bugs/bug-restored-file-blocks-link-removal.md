# A restored archived file blocked the removal of later links

**Found by** a model that wrote none of the code.

**Symptom.** An archived file was briefly absent. A later loss then stayed `archive_unavailable` after its repair.

**Cause.** The thread that removes links waited until no index entry named the first file. No repair moves the records of a restored file.

**Fix.** While it waits, the thread lists the lost segments again, and starts over if they have changed.

**Test.** `restored_file_does_not_block_the_removal_of_another_link` in `crates/cli/tests/scan.rs`.

**Cost.** One listing per second during a repair.

**Deleted or renamed since.** `restored_file_does_not_block_the_removal_of_another_link`, in 07e753a1.
