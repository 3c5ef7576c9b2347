# A Byzantine validator started a recovery without a stall

**Found by** a model that wrote none of the code, while it tested [the check for a closed window](bug-closed-window-undetected.md#in-a-stall-below-δ2). No release has this bug.

**Symptom.** One validator of three sent TCP segments of 32 KiB in IP fragments, and closed its connection. The receiver began a recovery, and no payment settled for 66 s.

**Cause.** The check took the memory per segment for a property of the local driver. The sender controls it too: a reassembled segment counts once, and keeps the memory of all its fragments.

**Fix.** The check before every read also requires local evidence: pages of at least 16 KiB, with which an ordinary driver can take that much per packet.

**Open.** A socket does not show whether its segments were fragmented, so a full one has two explanations, and each host must accept one risk.

| Host | Risk |
|---|---|
| Small pages | A driver that takes over 16 KiB per packet closes an honest peer's window unnoticed, in a stall below Δ/2. No such driver was measured |
| Large pages | A Byzantine peer starts recoveries at any time |
| Either | Fragments during a stall over Δ/2 start a recovery. This was run only on a computed socket state. Ignoring that socket would risk a fork to save time |

**Tests.** `oversized_segments_do_not_interrupt_the_input_of_a_host_with_small_pages` in `crates/network/tests/mesh/barrier.rs` fails without the fix.
There, `window_that_a_driver_with_several_pages_per_packet_closes_is_detected` and `oversized_segments_do_not_interrupt_the_input_of_a_host_with_large_pages` have the same input, and are expected to fail.
So is `fragmented_segments_do_not_put_the_window_at_risk_after_a_stall` in `crates/network/src/window_risk.rs`, for the third risk. No test sends real fragments.

**Cost.** The first risk, which 0.4.0 has too. Hosts with small pages save a system call per read.
