# A client's backlog never drained once it was 15 s old

**Found by** a model that wrote none of the code.

**Symptom.** 13 to 28 s after an outage of 45 s, three idle validators ordered 666 of the 16,000 payments a second that a client group offered, and 1,106,678 never settled.

**Cause.** The backlog is released oldest first, and an unsent payment was withdrawn at half of its timeout. So the head of a long backlog was released just before that deadline, and withdrawn before its connection wrote it. The release rate is twice the commit rate, and so stayed at its floor.

**Fix.** A copy that a connection has taken gets one more second to be written. The prototype never withdrew a released payment. That was not taken: one payment is released at every interval while all validators are down, so a single command would have reported `not_sent` only after its whole timeout. In one run of the same outage, the network then ordered 50,032 a second until the backlog was gone, and every payment settled.

**Test.** `payment_that_is_released_before_its_send_deadline_is_not_withdrawn` in `crates/client/tests/client/failover.rs`.

**Cost.** `NotSent` can come a second later, if a handshake hangs.
