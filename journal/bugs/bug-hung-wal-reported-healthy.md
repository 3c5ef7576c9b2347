# A validator with a hung write-ahead log was healthy

Found by a model that wrote none of the code.

**Symptom.** With `fdatasync` blocked for 20 s, the validator and its peers showed `healthy` and "1 more may fail". Stopping one other validator halted the network. A blocked sync of blocks or results was not reported either.

**Cause.** Only completed syncs were measured, and a validator whose messages were timely was taken to be correct.

**Fix.** The control thread reports the age of the oldest open sync. Above Δ, the validator counts itself as faulty and tells its peers, on a control channel that only monitoring reads. The storage crate lists its open syncs of segments and directories, and one that lasts the progress timeout is reported with its path.

Two designs without a new message were rejected on reading the code. Missing commit votes show nothing, since a blocked validator still repeats every commit certificate as its vote. Advertising the phase `Abstaining` would change how its peers blame leaders.

**Test.** In `crates/cli/tests/monitoring`: `blocked_write_ahead_log_counts_as_a_fault_on_every_validator` and `blocked_sync_of_the_blocks_is_reported_with_its_path`.

**Cost.** A new control channel, with four one-byte messages a second per peer during a fault. A 0.4.0 peer reports them as `invalid_messages`. Each sync takes a lock twice and copies its path.
