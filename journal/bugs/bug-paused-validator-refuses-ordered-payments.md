# A validator that was paused during its suspension and resumption refused ordered payments

**Found by** a model that wrote none of the code, in its test of [an earlier fix](bug-refused-payment-settles-after-resume.md).

**Symptom.** The validator entered both epochs within 15 ms. It refused new payments that then settled, and signed two batches for one height, so every node reported `lane_fork`.

**Cause.** The resumption continued the lane from its last synced batch, below those that had just been sealed. And the commits thread saw only the first and the last epoch, so it kept the earlier batches in a list that no longer ascended.

**Fix.** The lane removes the invalid batches from that list when it enters an epoch, under the lock that seals batches. At a suspension the bulk thread stores every sealed batch, and a resumption waits until the last one is synced.
The refusal itself [is deleted](bug-readiness-declaration-refuses-ordered-payments.md).

**Test.** `suspension_releases_the_unanswered_batches_although_a_resumption_follows_at_once` in `crates/api/src/own_lane.rs`, and `resumed_validator_continues_its_lane_above_its_unsynced_batch` in `crates/replica/src/bulk_plane/tests.rs`.

**Cost.** A resumed validator accepts payments up to one disk sync later.
