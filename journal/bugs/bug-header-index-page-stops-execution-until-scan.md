# A damaged page of the header index stopped a single validator

**Found by** a model that wrote none of the code, at f416cba.

**Symptom.** It settled nothing until the scan reached that page.

**Cause.** Only the scan restored index entries of headers and results from the segments. Any other read listed the height for a repair by peers, and a single validator has none.

**Fix.** The thread `index-repair` searches the segments for every listed height whose entry is damaged, in both stores. A search that restores nothing is repeated after 100 times its duration, at least 5 s, so reads cannot make it run continually.
A segment that cannot be read, as in an unmounted archive, no longer discards what the search found in the others.

**Test.** `index_entries_that_execution_needs_are_restored_without_the_scan` in `crates/cli/tests/lost_paths.rs`.

**Cost.** One thread. A node with peers may read up to six segments for entries that its peers would have repaired.
