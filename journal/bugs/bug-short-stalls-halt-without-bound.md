# Short stalls halted a network without a bound

**Partly fixed. Found by** a model that wrote none of the code, on real processes.

**Symptom.** [The fix of two forks](bug-stalled-peer-counted-as-fault-forks-chain.md) added four halts. They had five validators, Δ = 200 ms and stalls of 2Δ. The build before it halted for at most 1 s.

| Case | Trigger | State |
|---|---|---|
| 1 | One validator is killed during a stall of two others. Those stall for a quarter of 15 s, and then once in 15 s | Fixed if the link is timely at the closure |
| 2 | f are killed during a stall of one, which stalls for a quarter of the time | The same |
| 3 | f hung 75 s earlier, while one stalled once in 15 s. That one then stalls for a quarter of the time | Open |
| 4 | f hung as in 3, a parameter changes, and the stalling validator is interrupted once | Fixed unless the change affects the voters or the times of S4 |

**Cause of 1 and 2.** A closure within Δ of an own short stall was ignored, because the last report of the link's timeliness could be outdated. The dead peer then stayed present for as long as the stalls recurred.

**Fix.** The mesh keeps the round trip and its age when it closes a connection. If the link is timely by those, the driver reports `TimelyLinkClosedByPeer`, which no own stall invalidates.
The argument of Lemma 6 needs only one timely measurement that is no older than the closure. A verdict cannot be deferred further, since a closed link has no probes.
A peer also closes a connection whose socket stays full. That is an interruption here, and a failed write now checks for it before the closure is reported, as a read did.

**Cause of 4.** The machine of the next epoch inherited the times of absence, but not which peers had departed or were known to be stalled.

**Fix.** It inherits both, if no epoch is skipped, no voter joins, leaves or reconnects, and 10Δ, S and the use of version 3 stay. Otherwise a stalled peer may have ended its recovery with other answers or after a shorter time, and Lemma 6 does not cover that.

## What stays open

| Halt | Attempt | Why not |
|---|---|---|
| Case 3 | Do not add up short stalls for peers that are known to be stalled | One of two such peers may be Byzantine. It gives the other the last of f + 1 current answers, while the own stalls prevent the reconnection. Both correct validators then sign while disconnected. This is on paper |
| A crash during a longer stall, or during a recovery | Use the timeliness from before the stall | Lemma 6 leaves only about Δ between an overdue probe and a correct peer's idle timeout |
| Case 4 with another change | Inherit always | No proof, as above |

With f hung and only the noise of a shared host, without a raised thread priority, one of four runs halted for 139 s. Nothing here addresses that.

**Tests.** In `crates/consensus/tests/rules/`: the three that begin with `frequent_stalls`, and the two that begin with `peers_stay_known_to_be_stalled`. Three of them are expected failures.
`timeliness_at_a_closure_includes_the_own_stall_before_it` checks the mesh. The protocol simulator reports only the older `ClosedByPeer`, so its seeds say nothing about the first fix.

**Measured.** One run of each on real processes, observed for 100 s: the longest halt was 1 s in cases 1 and 2, and 8 s in case 4. Before, it was 95 to 99 s.
2,000 seeds of the protocol simulator with a change passed from 1,810,000,000, and 1,000 without one from 1,820,000,000.

**Cost.** One clock reading per closed connection. No message or stored format changes.
