# A restarting validator signed an old height as current

**Found by** a model that wrote none of the code, at dd28f8a.

**Symptom.** Of three validators, one had lost its control links for two seconds, and another was replaying its log after a restart. `balance` at the first one returned a verified balance without a payment that had settled before the call, in 184 of 480 reads.

**Cause.** The finalized height is 0 until consensus finalizes a block above the stored ones. The witness then used the certified height, which in a replay is that of the snapshot. Absences used the same height, and every change restarts the threads in the same way.

**Fix.** The witness starts only once a block has been finalized since the start. The requests wait in its queue, because no collector repeats one. The highest stored header would not do, since a power loss drops the newest headers. For that reason, [this fix was incomplete too](bug-power-loss-witness-signs-old-head.md).

**Test.** `validator_signs_no_assertion_until_its_finality_is_restored` in `crates/execution/src/tests/assertions.rs`.
The test of a follower's certificate now publishes a finalized height, as every real node does.

**Cost.** A restarted validator signs assertions, feed pages included, up to a second later on an idle network, and none while it finalizes nothing.
