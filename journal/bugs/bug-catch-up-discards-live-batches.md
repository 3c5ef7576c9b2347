# A validator that was far behind discarded live batches, and never caught up

**Found by** a model that wrote none of the code.

**Symptom.** After a long partition, a validator on a link of 2.2 times the ledger's rate discarded every pushed batch, and fell further behind.

**Cause.** A lane keeps 16,384 unassembled batches. Peers were not told when it was full, so each batch crossed the link twice, and the discarded copies counted as live traffic, to which fetching yields.

**Fix.** A full lane is listed among the refused lanes of the status, which relays already obeyed. Owners obey it too, unless the remaining validators are no quorum. Fetching then has the whole link, and pushes resume when the lane has room.

**Test.** `validator_whose_lane_is_full_gets_no_more_pushes` in `crates/lanes/tests/lagging.rs`; 2,605 batches were discarded before the fix. In the case's script, the validator caught up 82 s after a partition of 45 s.

**Cost.** None. The message format is unchanged.
