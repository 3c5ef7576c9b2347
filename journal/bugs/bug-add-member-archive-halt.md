# Adding a member invalidated every batch index

**Found by** a model that wrote none of the code.

**Symptom.** After `--add-member`, all nodes rebuilt their batch index at once, in time and memory that grew with the log. With unmounted archives the ledger halted for good. A backfilling node fetched its filled part again.

**Cause.** An entry's address depended on the number of lanes, which the index took from the committee.

**Fix.** The checkpoint stores how many lanes the index interleaves. A later lane gets its own region of the same sparse file, so no entry moves and one sync still covers all. A checkpoint of version 1 was always written with the layout of its own lane count, so it opens as it is.

Rewriting the file at each change was rejected: it takes time in proportion to the log, on all nodes at once.

**Tests.** `added_lanes_need_no_rebuild` and `a_checkpoint_of_version_1_needs_no_rebuild` in `crates/storage/tests/storage/rebuild.rs`. The fixtures of all released versions resume without a rebuild.

**Cost.** Version 2 of `batches/checkpoint`, which earlier releases refuse. With added lanes, an index file has an apparent size of 16 MiB per lane.
