# After a restart, a down validator stopped every lane

**Found by** a model that wrote none of the code, while it tested [the previous fix](bug-down-validator-stops-all-lanes.md).

**Symptom.** With one of four validators down and another restarted, nothing was ordered at 49 MiB free of 256, where 0.4.0 went on until 25 MiB.

**Cause.** A batch needs q holders with room for the same lane, and the shares assumed that all holders count the same usage. Each counts from its own start, so they stopped different lanes.

**Fix.** Liveness does not depend on the shares. A lane also has room while f other lanes have each stored 2 MiB since its own latest 2 MiB began (`crates/lanes/src/round_robin.rs`).
That order is a function of the log, and a holder that has seen only a suffix admits more lanes, never fewer. So the correct lane whose 2 MiB began first has room at every holder,
after any restart, archiving, state transfer or change. Nothing is stored, and start-up reads nothing.

| Rejected | Why |
|---|---|
| Usage in the checkpoint, or read from the index | A state transfer, an upgrade and a lost checkpoint still leave holders with different counts |
| Usage in the headers or the ledger's state | A change of the protocol, for a local policy |
| A minimum rate for every lane | One member fills the disk in the end, while honest lanes crawl |

**Tests.** `one_lane_has_room_at_every_holder_after_a_restart` and `a_correct_lane_has_room_at_every_holder_whatever_each_has_counted` in `crates/lanes/src/disk_share.rs` fail without the fix.
Those in `round_robin.rs` bound what Byzantine lanes gain.

**Cost.** A lane beyond its share is not stopped while honest lanes store data: it keeps pace with the busiest one, with up to half as much again if its batches are large. It also gets 2 MiB at each start of a holder.
While holders disagree, the lanes concerned advance in turns, and clients may have to fail over to the lane whose turn it is.
