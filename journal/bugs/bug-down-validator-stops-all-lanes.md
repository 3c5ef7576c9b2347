# With one validator down, the disk shares stopped every lane

**Found by** a model that wrote none of the code, while it tested [the lanes' disk shares](bug-own-lane-fills-disks.md).

**Symptom.** With one of four validators down, all lanes stopped when 82% of the usable disk was used. Revocations and changes could not be ordered either.

**Cause.** Each lane's guaranteed part was the disk divided by the active members. That assumed that every member uses its part, but a faulty one may not.

**Fix.** A lane also has room up to the q-th largest usage, plus an equal part of what is free. At least one correct lane is at or below that usage, so one has room at every holder that counts the same usage; [a later fix](bug-restart-and-down-validator-stop-all-lanes.md) covers holders that do not. Byzantine lanes gain only as much as a correct lane has used.

Dividing by the responsive validators was rejected, since Byzantine ones can stay connected and idle. Dividing by q lets f lanes take nearly the whole disk.

**Test.** `lanes_use_the_whole_disk_although_one_validator_stores_nothing` in `crates/lanes/src/disk_share.rs`; it failed before the fix.

**Cost.** None.
