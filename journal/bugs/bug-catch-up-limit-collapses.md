# Control delays that varied within Δ held catch-up at 2 to 8% of the link

Found by a model that wrote none of the code.

**Symptom.** A validator on bulk links of 1 to 3 s had control messages that took 40 ms longer for 0.6 s in every 2 s. After a partition of 10 s it never caught up.

**Cause.** The rate control took every delay that ended within 1.5 s for a queue that it had drained. Each one lowered the estimate below the delivered rate, which
the previous one had already lowered.

**Fix.** After a small queue, the previous estimate is tried again for 0.6 s. It stays lowered only if the queue returns in that time, or if it grew beyond Δ/2.
The rate still falls during every delay, but no further while the delay is constant. The limit for all traffic is unchanged.

**Test.** `catch_up_keeps_its_share_while_control_delays_vary_within_delta`, with four patterns of delay on three links. In the reported pattern, catch-up used 5 to 23% of the spare rate, and uses 80 to 91%.
On real processes on a busy machine, the validator caught up 45 to 85 s after the partition.

**Cost.** On an overstated link a real queue builds twice before the estimate falls. In the model's runs of that test it stays below Δ/2.
Delays that are less than 0.6 s apart still count as a queue, unless they are irregular enough to count as jitter.
