# One unreadable sector prevented every start

**Found by** a model that wrote none of the code.

**Symptom.** A page that failed with `EIO` in a segment, the write-ahead log, a checkpoint or `chain-id` made each start exit with 1.

**Cause.** A running node took `EIO` for corruption, but start-up took it for a fatal error.

**Fix.** The scan of a segment reads around the page, and a checksummed file with such a page is corrupt. The segment is neither truncated nor appended to, since the error may be temporary and a write there may fail.

**Tests.** `a_bad_sector_costs_only_its_records_and_ends_the_segment` in `crates/storage/src/segment.rs`; `a_checksummed_file_with_a_bad_sector_is_corrupt` in `crates/storage/tests/storage/record_log.rs`.

**Cost.** None. A write into an unreadable page of a location index is untested, for lack of a device that fails so.
