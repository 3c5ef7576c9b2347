# A damaged index entry was repaired only from a peer

Found by a model that wrote none of the code.

**Symptom.** With inner entries of the indexes of batches, headers and results damaged, a single validator stopped settling, although its segments were intact. An entry that was damaged on every node stayed so.

**Cause.** The repair treated a damaged entry like a damaged record.

**Fix.** The node searches the segments near the records of the intact neighboring entries. The scan does so for headers and results. For a batch, the repair thread does once its request to peers has timed out, and only the digests of the ordering block select a record.

**Test.** `inner_index_entries_of_a_single_validator_are_restored` in `crates/cli/tests/lost_paths.rs`, and `a_damaged_inner_entry_is_restored_from_the_segments`.

**Cost.** Reads of a few segments per damaged range, outside `scan_mib_s`; for an idle lane, of all segments between two of its batches. A record that an earlier repair has moved is not found, and an entry of headers or results waits for the scan to reach it.
