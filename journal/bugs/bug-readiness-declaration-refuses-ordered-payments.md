# A validator refused the payments that it ordered just before its declaration of readiness

**Found by** a model that wrote none of the code. By reading, 0.6.0 has it too.

**Symptom.** A validator declared that it was ready for protocol version 3 while clients sent to it. It refused 5 to 10 payments with "block 220 orders another branch of the lane", and each of them settled.

**Cause.** The declaration was appended to the lane, but not to the API's list of sealed batches. The API follows the parents from a block's tip through that list, and took every batch below the gap for one of another branch.

**Fix.** The lane itself keeps the list, so no batch can bypass it. And that refusal is deleted: a header names only the tip, so a batch that the list does not link to it has an unknown outcome, and its stream ends with `UNAVAILABLE`.

**Test.** `batch_of_the_node_itself_leaves_no_gap_among_the_unanswered_ones` in `crates/api/src/own_lane.rs`.

**Cost.** After a real fork of a lane, a client reconnects instead of resending on the same stream.
