# After a recovery, a throttled store passes an old disk

**Found by** a model that wrote none of the code.

**Symptom.** A store served its identity and its listings, and answered 503 for checkpoints and segments. Two old disks of three passed the check, and forked the chain.

**Cause.** Two failed reads counted as a damaged object, and a damaged segment as one that the recovery had abandoned.

**Fix.** A failed request for a later segment leaves the check without a result, as an outage does.

**Test.** `unavailable_segment_leaves_the_age_of_a_disk_unknown` in `crates/node/tests/recovery/stores.rs`.

**Cost.** After a recovery, a store counts as down while it fails the reads of a segment above the disk's last block.
