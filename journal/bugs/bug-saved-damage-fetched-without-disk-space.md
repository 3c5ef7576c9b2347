# Saved damage was fetched without spare disk space

**Found by** a model that wrote none of the code.

**Symptom.** A node with about 480 damaged result records in `scan/unrepaired` restarted with 240 KiB free, fetched them, and exited with a full disk.

**Cause.** The recheck assumed that each tracked record had been requested already. After a restart its reads listed every saved header and result record for fetching.

**Fix.** Without spare disk space, the recheck first uses a read that requests nothing. The record stays reported.

**Test.** `saved_damage_is_not_requested_without_spare_disk_space` in `crates/cli/tests/change_guards/known_damage.rs`.

**Cost.** Up to four measurements of the disk space a second while a record is unrepaired.
