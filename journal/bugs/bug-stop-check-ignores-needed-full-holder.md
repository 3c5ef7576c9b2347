# A planned stop or a suspension left a quorum that needed a full disk

**Found by** a model that wrote none of the code.

**Symptom.** One of three validators was below `min_free_disk_mib`, and most payments had come through a second. The third was `healthy`, and passed `--check-stop`. After its stop, every payment was refused. `change submit --suspend` passed its check and did the same.

**Cause.** [Both](bug-stop-check-ignores-full-disks.md) [checks](bug-change-leaves-only-refusing-validators.md) assumed that a full validator still stores the others' batches. It stores only those of lanes that have a share of its disk left, and an owner refuses payments when its quorum needs a holder without one.

**Fix.** The spare count, `--check-stop` and `change submit` now need a quorum with disk space. That suffices, since the round robin of the disk shares admits one lane of any quorum at all holders. A change is refused only if it makes those validators fewer, or the quorum larger. `validator_disks_full` is reported once full disks and faults have halved the spare count.

**Tests.** `spare_count_leaves_a_quorum_with_disk_space` and `full_disks_prevent_only_the_removal_of_a_validator_with_space_that_a_quorum_needs` replace tests that asserted the false assumption. Both failed without the fix, and the finder's script now passes for the stop and for the suspension.

**A second trigger,** found by another model: the check counted the old node of a member that moves to a new host, so payments were refused until that host ran. It now counts only the unchanged members, which `disk_space_of_a_replaced_node_does_not_count` tests.

**Cost.** The checks also refuse when the full validator would have stored the batches, or is full only for its own lane. In a committee of three or four, one full disk makes the others `degraded`.

**Not changed.** A full validator passes `--check-stop`, so that its disk can be enlarged. If no quorum has space, its stop can end the payments that it still stored.
