# A removed member reported that payments had stopped

Found by a model that wrote none of the code.

**Symptom.** Its page said "Payments have stopped" on a network that settled, referred to upstreams that it did not have, and named a wrong leader.

**Cause.** The diagnosis knew only validators and followers, and took a lack of blocks for a halt. It applied the view of the previous epoch's last block to the new committee.

**Fix.** The report has the member and its standing. A removed or replaced node reports `node_retired`, and does not judge payments if it has no source of blocks. Only a block that a leader of the present epoch proposed supplies a view.

**Test.** In `crates/cli/tests/monitoring`: `removed_member_reports_its_removal_and_no_halt` and `node_whose_voting_key_is_replaced_reports_that_it_does_not_vote`.

**Cost.** None.
