# A rewrite of the manifest forgets which segments are compacted

**Found by** a model that wrote none of the code, by reading.

**Symptom.** After a rewrite and a restart, the manifest lacked the mark, so a scan would take the holes of a compacted segment for damage. It was reproduced on the manifest's state, and not on a node.

**Cause.** `StoreState::list_edits` omitted `MarkCompacted`.

**Fix.** It lists that edit. A mark that 0.6.0 has already dropped is not restored.

**Test.** `rewrite_keeps_the_marks_of_a_segment` in `crates/storage/src/manifest/state.rs`.

**Cost.** None.
