# After a lost archive, a rebuild of the sequence index filled the disk, and `archive` freed nothing

**Found by** a model that wrote none of the code, at dd28f8a.

**Symptom.** A validator with a log of 120 MiB on a disk of 64 MiB lost its archive and its sequence index. Under load, the repairs took the free space, `archive` kept every segment, and each start ended with a full disk. That breaks O4 and O8.

**Cause.** `archive` kept every segment with a record above the first gap of the index, so that a restart needs no archive. Repairs share their segments with the new log, and the rebuild that would release those waited for their space.

**Fix.** If a segment is missing, `archive` keeps only the log above the last run. The rebuild reads the rest through the links. A node whose segments are all present keeps the log of a gap, as before.

**Test.** `gap_in_the_sequence_index_keeps_no_segment_once_one_is_lost` in `crates/cli/tests/storage.rs`.

**Cost.** On a node that has ever lost a segment, an unfinished rebuild may need the archive or its peers.

**Deleted or renamed since.** `gap_in_the_sequence_index_keeps_no_segment_once_one_is_lost`, in 222d7767.
