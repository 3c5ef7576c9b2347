# `data/` grows beyond its budget, or fills its volume, while the store is down

**Found by** a model that wrote none of the code.

**Symptom.** With a budget of 32 MiB, `data/` had 101 MiB after 200,000 payments. On a full volume the node exited.

**Cause.** The budget only made the node refuse its own clients. It still stored the batches of the other lanes.

**Fix.** With less than half of `min_free_disk_mib` free, and while its store fails or has a backlog, the node requests and stores no batch of a peer. It keeps voting and serving its batches, and catches up by itself.
With a working store it does not pause, since only later snapshots can then make more of the log evictable.

**Test.** `the_disk_budget_bounds_the_data_directory_while_the_store_is_down` in crates/cli/tests/tiering_cases.

**Cost.** A paused validator acknowledges and executes nothing, so it counts toward f. Its headers still grow.
