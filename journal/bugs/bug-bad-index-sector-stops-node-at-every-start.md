# One bad sector in a location index or a record table stops the node at every start

**Found by** a model that wrote none of the code.

**Symptom.** On ext4, the repair of an unreadable page of `batches/0000000000.index` failed with `EIO`, at each of four starts.

**Cause.** A buffered write to part of a page reads that page first. The simulated disk let any write replace a bad page, so no test saw it.

**Fix.** After `EIO`, the index and the table write each unreadable page whole, with zeros for the other entries, which the node repairs as before. The simulated disk now fails a partial write to a page that was bad when the file was opened.
The other writers are not affected: the id index writes whole pages, a start replaces the watermark, and no segment with an unreadable page is appended to.

**Test.** `a_bad_sector_of_an_index_or_a_record_table_is_overwritten` in crates/storage/tests/storage/framing.rs.

**Cost.** None.
