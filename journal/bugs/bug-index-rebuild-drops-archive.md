# An index rebuild without the archive forgot the archived log

**Found by** a model that wrote none of the code.

**Symptom.** A node that rebuilt an index while its archive was not mounted never read those segments again. On all validators, that halted the ledger although every segment was intact.

**Cause.** Start-up took an archived segment that it could not open for a lost one, and the next checkpoint recorded the end of the log without it. Pending batches were dropped in the same way.

**Fix.** An unavailable archive is an error of the store. The node waits for it before it starts, and still stops on a signal. Only a file that a mounted archive has lost counts as damage. A network file system reports a timeout as `EIO`, so that is a bad sector only if another page of the file can be read.

**Tests.** `a_rebuild_of_the_batch_index_requires_the_archive` and `a_rebuild_of_a_height_index_requires_the_archive` in `crates/storage/tests/storage/rebuild.rs`; `rebuild_of_an_index_waits_for_the_archive` in `crates/cli/tests/storage.rs`.

**Cost.** A node with a lost index is down until its archive is back, or the dangling links are deleted. It has no status page meanwhile.
