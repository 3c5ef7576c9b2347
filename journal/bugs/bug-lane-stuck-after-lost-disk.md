# A lane stayed stuck after its owner lost a branch

**Found by** a model that wrote none of the code.

**Symptom.** An owner restarted without batches that its peers had stored beyond their windows. It caught up and voted, but its lane ordered nothing more.

**Cause.** The owner took a peer's held tip, reported once, for the end of the old branch. Once that tip was ordered, the peers held more of that branch. The owner lacked those batches, so it could not count their acknowledgements, and they kept the window full against the new branch.

**Fix.** Either measure lets the lane advance:

- While a lane has an unfinalized fork, its holders repeat their tip and its acknowledgement twice a second, and the owner fetches any tip that it lacks.
- Unordered batches do not count against the batch that directly follows the finalized height. This also covers holders whose windows are full of different branches.

Counting only the lower heights against every batch was rejected: an owner with four branches could then have four windows ordered at once.

**Test.** `lost_branch_beyond_the_windows_does_not_stop_the_lane` in `crates/lanes/tests/rival_copies.rs`; it failed before the fix.

**Cost.** Two small messages per forked lane and holder every 500 ms. An owner that forks its lane on purpose can have up to two windows ordered before they spread, instead of one; the sustained rate is the same.
