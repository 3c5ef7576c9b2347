# A deep queue became the base delay, and then stood

**Found by** a model that wrote none of the code, whose check of [another fix](bug-rate-control-keeps-old-delta.md) failed in one run of four.

**Symptom.** Behind a FIFO queue of 8 Mbit/s with `bulk_mbit_s = 30`, about half of a validator's control messages missed Δ for as long as the load lasted.

**Cause.** A delay that remained after 1.5 s of cuts became the base delay, and the previous estimate was restored. In the log of a failing run, the queue had just fallen from 504 to 221 ms.
The restored limit filled it again. A deep queue also delays its own feedback, so the rate before the first cut counted as delivered.

**Fix.** A drain continues while the delay falls, and its timeout is longer by the delay. After a drain of over 2.5 s, the estimate is at most the mean rate of that time, in which the link was never idle.

**Test.** `first_burst_leaves_no_standing_queue_in_a_deep_buffer` in `crates/network/src/rate_control/tests/delay_causes.rs`. Without the fix, its queue stays at the buffer's 2 s.

**Cost.** A lasting rise of the path's delay lowers the rate for 1.5 s plus that delay, instead of 1.5 s.
