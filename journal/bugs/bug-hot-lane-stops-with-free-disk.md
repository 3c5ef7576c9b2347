# An honest owner accepted payments beyond its lane's disk share

**Found by** a model that wrote none of the code, while it tested [the disk shares](bug-own-lane-fills-disks.md).

**Symptom.** The clients of three members used one validator. With 42% of every disk free, the holders stopped its lane. It accepted payments for another 14 s, which got no answer, and no finding named the remedy.

**Cause.** Admission limited each member, and knew nothing of the lane's limit.

**Fix.** The owner applies the holders' rule to its own lane, as if it had a fifth less free space. It then refuses payments, except the exempt ones, and the refusal and the finding `api_refusing` name `vatrena archive`.
It still accepts them when it is [its lane's turn](bug-restart-and-down-validator-stop-all-lanes.md), or else owners that count differently could all refuse.

**Second fix.** An owner knew only its own disk, and the usage since its start. If the holders' disks were much fuller, or they had counted more, its lane stopped before it refused.
Each holder now applies the owner's margin too, and sends `DiskShareExhausted` with its statuses. An owner also refuses while the responsive validators without that report are no quorum, so f false reports cannot make it refuse.

**Remains.** The last payments of a turn can wait for the next. A holder of version 0.6.0 sends no report, and a Byzantine one may hide that it will not attest.

**Tests.** `owner_refuses_payments_before_the_holders_stop_its_lane` in `crates/cli/tests/monitoring/disk_shares.rs` failed without the fix; `owner_refuses_payments_while_its_lane_still_has_room` in `crates/lanes/src/disk_share.rs` checks the margin. `owner_refuses_payments_before_fuller_holders_stop_its_lane` in `crates/lanes/tests/attacks.rs` failed without the reports. So does `restarted_owner_refuses_payments_while_its_lane_still_has_room`, which restarts the owner after each number of batches.

**Cost.** An honest lane takes 55% of the usable space at once, instead of 60%.
