# After a replay, the next restart needed the archive too

Found by a model that wrote none of the code.

**Symptom.** A node lost its snapshots, and replayed the archived log. After another restart with every archive unmounted, it settled nothing.

**Cause.** `archive` relies on the snapshots that exist when it runs. After their loss, the next one was due only after `snapshot_interval_blocks`.

**Fix.** At the end of its replay, a node checks whether a restart would read an archived segment. If so, it writes both snapshots and a run of the sequence index.

**Test.** `rebuilt_state_needs_no_archive_at_the_next_restart` in `crates/cli/tests/lost_paths.rs`. The report named deleted results; only deleted snapshots reproduced it.

**Cost.** Three snapshots after such a start. A node that must replay while no node has the archived log still waits for a mount.
