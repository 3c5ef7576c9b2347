# The link to a lost file was removed before the repair was durable

**Found by** a model that wrote none of the code.

**Symptom.** A node was killed right after it had removed the link. Its index still named the segment, and `audit` failed until peers repaired it again, even with the file restored.

**Cause.** The thread that removes links relied on index entries that were only in memory.

**Fix.** It first waits until the index of batches is durable, or syncs the store of headers or results.

**Test.** `repair_is_durable_before_the_link_is_removed` in `crates/cli/tests/scan.rs`. The syncs of headers and results matter only after a power failure, and have no test.

**Cost.** The link remains until the next checkpoint of the batch store.

**Deleted or renamed since.** `repair_is_durable_before_the_link_is_removed`, in 07e753a1.
