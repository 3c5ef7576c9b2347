# A stale page of the id index passed its checksum

**Found by** a model that wrote none of the code.

**Symptom.** One page of a run had the content of an older run at the same offset, as after a lost write. The scan reported a repair, and had overwritten the correct parity. The node then took a used id for a new one, and exited with 5.

**Cause.** A page's checksum covered its offset, but not its file. If all data pages passed and the parity disagreed, the parity was taken to be the damaged page.

**Fix.** Format 4 mixes a random salt of the run into every checksum, so the page is found by any read and restored from the parity. The salt is in the last page, which has none itself: a stale last page fails the metadata, and the run is rebuilt. Release 0.6.0 would rebuild a salted run from the log, which would make a return to it slow, so runs get a salt only from protocol version 3 on. In a run without one, the scan discards the run if the parity disagrees as it would with a foreign page. A lookup can still meet such a page before the scan does, until a merge has rewritten that run.

**Test.** `a_page_of_another_run_never_hides_an_id` in `crates/storage/src/sequence_index/tests/damage.rs`.

**Cost.** Without a salt, a parity page that is overwritten with other bytes now costs a rebuild of its run.
