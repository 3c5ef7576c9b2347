# After one halving of Δ, a stall could lose locks without an interruption

**Found by** a model that wrote none of the code, as a lead that 6 runs on real processes did not reproduce. The loss is shown on real sockets, and the fork only by reading.

**Symptom.** A validator stalls for just under 10Δ, which is no interruption. Its peers meanwhile commit blocks and a change that halves Δ. Their idle timeout is then 10 of its Δ, counted from its last probe, so they close its connections.
It resumes without their locks, in the old epoch, and beside f Byzantine validators it can replace those blocks. The window is the age of that probe, up to 100 ms, and half of the stall after two halvings.

**Cause.** The locks were in its kernel, but its first write failed, and the mesh then dropped the socket with its unread input. [The earlier fix](bug-stall-after-halved-delta-forks-chain.md) repairs that at the entry into the next epoch, which such a validator need never make.

**Fix.** After a failed write, the control mesh delivers the socket's input, within the peer's receive budget, before it reports the disconnection. Linux keeps that input after a reset.
A lower idle timeout counts from the change, so the old epoch's frames have 2 s and half the old timeout to arrive. And a peer that hung up in such a stall no longer counts as absent in the next epoch.

Keeping the old idle timeout for a while was simpler, but a recovery's wait for a silent connection must outlast that timeout. Treating the disconnection as an interruption would let a Byzantine peer cause a wait of 66 s.

**Test.** `failed_write_discards_no_frame_that_has_arrived`, which got 0 of 300 frames without the fix, and `lower_idle_timeout_counts_from_the_reconfiguration`, in `crates/network/tests/mesh/barrier.rs`. The absence has `peer_that_hung_up_in_a_stall_at_the_boundary_is_not_absent_in_the_next_epoch`.

**Cost.** A peer that resets its connection has its remaining budget read at once, and not in turns.
