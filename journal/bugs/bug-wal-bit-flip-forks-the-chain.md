# One flipped bit in the write-ahead log forks the chain

**Found by** a model that wrote none of the code, with a lagging and a late validator.

**Symptom.** Two of three validators finalized another block below settled payments, and exited with 5.

**Cause.** `Wal::open` skipped damage, and nothing read its list of it. Without its `Epoch` record the log counted as an intact one of epoch 0, so its locks were dropped.

**Fix.** `Wal::open` appends `DataLost` to a log that has lost a synced record, in the same atomic write that removes the damage. [A watermark](../wal-watermark.md) tells that from a torn tail.

**Test.** `damage_to_any_synced_byte_is_a_loss_of_data`, `power_loss_at_any_step_is_no_loss_of_data` and their neighbors in `crates/storage/tests/storage/wal.rs`. The node simulator's `damaged-wal` failed in 4 of 4 seeds without the record, three times with this fork.

**Cost.** One unsynced write of 24 bytes after each sync, and two more syncs a second, for which no vote waits unless it arrives during one.
