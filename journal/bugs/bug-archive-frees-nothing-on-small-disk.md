# `archive` freed nothing on a small disk

**Found by** a model that wrote none of the code.

**Symptom.** With payments of 3 kB on 300 MiB, the node refused a member before any segment could be archived.

**Cause.** `archive` keeps the log above the older snapshot and the last run of the index of ids. Both were due only by counts of blocks and entries, whatever the size of the log.

**Fix.** The node also writes three snapshots and then a run when a new segment shows that the log has grown by a sixteenth of the usable space.

**Tests.** `segments_become_archivable_before_a_small_disk_is_full` in `crates/cli/tests/storage.rs`.

**Cost.** Up to three snapshots per segment on a nearly full disk. Their heights differ from the peers', so a state transfer may have fewer sources.

**Deleted or renamed since.** `segments_become_archivable_before_a_small_disk_is_full`, in 222d7767.
