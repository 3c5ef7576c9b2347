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

## A second attempt

**Fixed: the second risk, where the kernel grants the buffer.** A large page mattered only because the buffer was fixed in bytes. A socket now requests 2,048 pages, and one with 1,536 is not checked between polls, as on a host with small pages.
That is 32 MiB with pages of 16 KiB, which `deploy/90-vatrena.conf` permits, and 128 MiB with 64 KiB, for which it must be edited. `only_a_byzantine_peer_fills_the_requested_buffer_between_polls` fails without the change,
and so did one trial with a real socket of 32 MiB, which is not a test because it depends on `net.ipv4.tcp_rmem`. The expected failure for large pages has a capped buffer, and stays.

**The first and third risks stay.** With real fragments, 5 segments of 16,000 bytes arrived as 150 fragments. The socket showed 5 segments and 189,760 bytes of memory, as it would for a driver with large buffers. These ways to tell the two apart fail:

| Evidence | Why it fails |
|---|---|
| The host's count of reassembled fragments | It is not per socket. Where it matters, f peers are Byzantine, and one fragment of theirs would excuse a correct peer's full socket. The third risk would become a fork, and the first would stay |
| The memory per segment of the other sockets | Of the 2f peers, f may show any figure. With 3 validators, one high and one low socket fit both explanations |
| A socket filter | It runs after reassembly, and sees neither the memory nor the fragments. By a model's knowledge of Linux, fragments with the don't-fragment bit yield a packet that has it too |
| Waiting for that peer alone, instead of a recovery | A correct peer closes a connection that it cannot write to, and the attacker closes its own too. Messages may then be lost, which is what the 66 s are for |

So only something in front of the reassembly can remove the third risk. The nftables table in [the manual](../../docs/network.md#barriers-and-stalls) did: no byte of those segments arrived. Only its IPv4 rule was tried. The node cannot install it without privileges.

## The rule is shipped

The service files did not install that table, so a host that followed the manual's commands was exposed. `vatrena.service` now starts `vatrena-firewall.service`, which loads `deploy/vatrena.nft`. The node itself gets no privilege, and starts without the table too.

The rule covers all of the host's TCP, since a dialed connection has whichever port the peer has published. Its IPv6 part now lists the headers that can precede TCP, so that fragmented ICMPv6 and tunnels pass.
In a network namespace, a TCP segment in two fragments was reassembled without the table and not with it, for IPv4 and IPv6. Fragmented UDP and an ordinary TCP transfer passed. The unit was checked with `systemd-analyze verify`, but has not run under systemd.

**Cost.** TCP across a router that clears the don't-fragment bit and fragments stops working on that host. The expected failures stay, since a host can lack the table.
