# A censored lane fell behind without bound

**Found by** simulator seed 831005291, once generated scenarios put Byzantine validators near everyone.

**How it showed.** A Byzantine leader ordered only complaints, and was never blamed. In the directed test, the lane's latency reached 8.5 s after 10 s.

**Cause.** Byzantine validators acknowledged each batch, and attested to none. So the owner announced a tip before the slowest honest validator held it, and each poll for that tip failed.
Its next poll was for its oldest unordered tip: about four batches a second, whatever the lane sealed. Theorem 5 assumed that the first poll succeeds.

**Fix.** After a failed poll, the owner disregards those that acknowledged its batch and did not attest, and polls for the highest batch that q others have acknowledged. Byzantine validators can
expose themselves one at a time, so later polls at least halve the distance. The owner therefore also records acknowledgements below its announced tip.

**Tests.** `complaints_keep_up_with_a_lane_whose_false_acknowledgers_do_not_attest`, and the seed in `crates/simulator/tests/time_bounds.rs`.

**Cost.** No message changes. Each failed poll still adds about 106 ms to the bound, which Theorem 5 now states. One poll for every acknowledged height would remove that, with a new format of complaints.
