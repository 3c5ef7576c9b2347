# One member's own lane filled the other disks

**Found by** a model that wrote none of the code.

**Symptom.** A member submitted valid payments through its own validator, without a quota. One honest validator exited with a full disk and the others refused all payments, so nobody could suspend the member.

**Cause.** Holders limited a lane only in the last tenth of the free space. On a small disk that is where the API already refuses every member. The lanes' totals also ignored archiving, so on a network that archives the same rule would in time have stopped an honest hot lane.

**Fix.** `crates/lanes/src/disk_share.rs` measures against the space above `min_free_disk_mib`. A lane beyond an equal part is not held once it has recently stored 1.5 times what remains of that space, or once the log has taken nine tenths of it. One lane thus takes three fifths at once, and alone never the last tenth. Archiving reduces the totals. The ratio exceeds a member's, so one member's clients cannot stop an honest lane.

The flood can be signed by an honest member's customer, which exhausts that member's share at every API. So a member's approvals of changes, freezes and key replacements are exempt from the quotas, up to [a small allowance](bug-exempt-transactions-fill-disks.md).

A fixed rate per lane was rejected: any rate that serves a hot lane still fills the disk, and a lower one caps honest lanes while there is space.

**Not fixable.** A node whose disk is much smaller than that of the lane's holders can still fill up, since it must store what is ordered. Holders cannot go by the space that peers report: a true report of a small disk looks like a Byzantine one, which would then stop every lane. And a member's valid payments cannot be told from honest ones, so a share must renew with time, and members must suspend one that keeps exhausting it. This holds for the API's share too, which is half of the usable space in about a day.

**Remains.** A node forgets both shares when it restarts, except that the last tenth stays reserved.

**Tests.** `one_lane_leaves_disk_space_to_the_others` in `crates/cli/tests/monitoring/disk_shares.rs`, `two_fifths_of_the_disk_are_reserved_for_lanes_that_used_little` in `crates/lanes/tests/attacks.rs`, those in `disk_share.rs`, and `a_member_without_disk_space_can_approve_changes_and_freeze_accounts` in `crates/node/tests/api/isolation.rs`.

**Cost.** An honest validator whose lane alone stores 55% of the usable space within about a day, without archiving, [refuses payments](bug-hot-lane-stops-with-free-disk.md), and its clients fail over to other validators.
