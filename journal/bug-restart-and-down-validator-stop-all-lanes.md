# After a restart, a down validator can still stop every lane

**Found by** a model that wrote none of the code, while it tested [the previous fix](bug-down-validator-stops-all-lanes.md). **Open.**

**Symptom.** With one of four validators down and another restarted, nothing was ordered at 49 MiB free of 256, where 0.4.0 went on until 25 MiB. No finding names the cause.

**Cause.** A batch needs q holders with room for the same lane. A restart forgets the lanes' usage, so the holders stop different lanes.

**Why the disk shares stay.** The halt needs a disk whose usable space is mostly used, and ends when the log is archived. Without the shares, one member can fill every disk.

**Left to try.** Derive each lane's usage from the stored log at start-up, so that all holders agree. Giving every lane the benefit of the unattributed bytes would hand the reserve to one lane at each restart.

**Test.** `one_lane_has_room_at_every_holder_after_a_restart` in `crates/lanes/src/disk_share.rs` is expected to fail.
