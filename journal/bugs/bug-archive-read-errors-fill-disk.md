# Read errors of the archive filled the node's disk

**Found by** a model that wrote none of the code.

**Symptom.** While the reads of a mounted archive failed with `EIO`, the node fetched every archived batch from its peers, filled its disk, and exited at every start. The status never had `archive_unavailable`.

**Cause.** The read of a record took every `EIO` for a bad sector. A soft network mount reports a timeout in the same way, and only the scan at start-up made that distinction. The status check only opened files.

**Fix.** A failed read of an archived segment is damage only if a page at the start, the middle or the end of that file can be read. Otherwise the archive is unavailable. The status check applies the same test.

**Tests.** `an_archive_that_opens_but_fails_every_read_is_unavailable` in `crates/storage/tests/storage/archive.rs`.

**Cost.** Up to three more reads per failed read, and one read per segment that the status check samples. An archived file with no readable page is reported as unavailable, and is fetched again only after it is deleted.

**Deleted or renamed since.** `an_archive_that_opens_but_fails_every_read_is_unavailable`, in 07e753a1.
