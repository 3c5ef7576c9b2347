# A validator that backfills aborted when a replaced node connected

**Found by** a model that wrote none of the code. No release has this bug.

**Symptom.** A validator that started without the previous epoch's log panicked when a node with a replaced transport key connected, at every start.

**Cause.** Such a validator has further sources, which hand that epoch over. The lanes took every source of a validator for a voter, and indexed the per-lane tables with it. That held until [a backfilling validator was allowed to vote](bug-change-ignores-backfill.md).

**Fix.** The lanes distinguish voters from other sources (`Lanes::is_voter`). Only voters get pushes, relayed copies and tips, and only their tips and urgent requests count.

**Test.** `sources_that_only_hand_over_an_earlier_epoch_get_no_batch` in `crates/replica/src/bulk_plane/tests.rs`.

**Cost.** None.
