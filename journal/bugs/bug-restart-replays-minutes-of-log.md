# Rolling restarts stopped settlement

**Found by** a model that wrote none of the code, on 64 hosts.

**Symptom.** With 10 million accounts at 150,000 payments a second, 8 validators were killed every 10 s. After four groups fewer than a quorum were current, and settlement had not recovered 90 s later.

**Cause.** A restart replayed all blocks since a snapshot that could be minutes old, and verified their signatures again, little faster than the ledger grew.

**Fix.** A node writes increments of its snapshot, skips the signatures that it has verified itself, and loads its id filters before the first search. [The journal](../restarts.md) has the options and each change's gain.

**Test.** `crates/execution/src/tests/increments.rs`, `replay_does_not_repeat_the_own_check_of_a_signature` and `a_reopened_index_loads_enough_of_its_filters_for_the_first_search`.

**Cost.** Writes of about 2% of the log, disk space of up to about two snapshots, and 256 MiB more for a full execution backlog.
