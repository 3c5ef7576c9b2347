# A closed receive window could go undetected

**Found by** [a review](../protocol-review-5.md#the-receive-buffer), by calculation.

**Symptom.** With a network driver that takes a large buffer per packet, a stalled validator could miss an honest peer's messages and start no recovery. Beside f Byzantine validators that can fork. No fork was reproduced.

**Cause.** A full socket was blamed on its peer whenever the peer's budget was smaller than the buffer. That assumes that a frame costs more than its packets' memory, which the driver decides.

**Fix.** The peer is blamed only if the kernel's counts of bytes and segments also exceed what its budget covers. An honest write has one short segment at most, on any path that carries 1,200 bytes per segment.
Every other full socket interrupts the input.

**Tests.** `window_that_frames_within_the_budget_closed_is_at_risk_with_any_driver` fails with the old rule. It uses computed socket states, since packets on loopback are too small; no network card was measured.
`more_segments_than_the_budget_covers_do_not_interrupt_the_input` uses a real socket, and fails if the segments are not counted.

**Cost.** One system call per peer every 50 ms. By calculation, with a page per packet Byzantine peers can turn a stall of 3Δ into a recovery, instead of one of 10Δ. An honest peer can fill the buffer as soon.

## In a stall below Δ/2

**Cause.** Such a stall was not examined, or Byzantine peers could keep a validator from signing. In that time an honest peer of 64 can send about 860 packets, which close the window if each takes over 16 KiB.

**Fix.** The same condition is checked before every read of a control socket, but only if its segments take over 5 KiB each. A Byzantine peer [could imitate that](bug-fragments-force-recovery.md), so only hosts with large pages check it.

**Tests.** `window_that_closes_in_a_stall_below_the_threshold_is_detected` failed before. `packets_of_a_page_are_not_oversized_whatever_a_nearly_empty_socket_held` guards the other direction. No network card was measured.

**Cost.** With large pages, one system call per read, and a Byzantine peer that fills its socket between two reads starts a recovery, which costs time instead of safety.

**What remains.** A window that closes between that check and a read that empties the socket is missed. That needs such a driver, and a stall between two consecutive system calls. No test can time it.
