# A change raised a fork alarm if validators restarted over 2Δ apart

Found by a model that wrote none of the code.

**Symptom.** With slow disks, a change showed "5 faulty, 3 tolerated" for under a second.

**Cause.** A peer that had yet to connect was excused from `down`, but not from `stalling`. Nothing excused a peer that left the old epoch before the observer.

**Fix.** The time to reconnect applies to silence as well, and also runs from the finalization of the boundary block.

**Test.** `peers_that_have_yet_to_start_an_epoch_are_not_stalling` and `peers_that_leave_a_finished_epoch_first_are_not_down`.

**Cost.** A dead peer is also `unknown` for 8Δ, at least 2 s, after the boundary block.
