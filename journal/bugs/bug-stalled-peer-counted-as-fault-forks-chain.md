# A correct peer became absent across an own short stall, and the chain forked

**Found by** a model that wrote none of the code.

**Symptom.** With five validators, Δ = 400 ms and `startup_timeout_ms` = 3000, one validator stalled for 58 s, ran for S, and stalled again. Another stalled for 3.4 s meanwhile, which is no interruption. Its next recovery did not wait for the first, and beside two old disks a balance was paid twice. 0.6.0 has the same fault.

**Cause.** S4 assumed that a stall which is no interruption leaves a peer the time to reconnect. But the model gives the peer all of S, and lets it run for no longer than that.

**First fix.** The silence of a peer counted anew once own stalls covered half of the last S. That kept the assumption for a peer that needs over S/2.

**Fix.** S is now the time for which *both* validators must run. The assumption was made in four rules, of which a model found the last three by reading. [Lemma 6](../../docs/protocol.md#proofs) has the argument.

| Rule | Fault | Now |
|---|---|---|
| A peer is absent after B+S, and a recovery waits that long | A stall hid the peer's only running time | Both count anew after each short stall |
| A missing correct peer is interrupted after S+10Δ | It could stall several times for under 10Δ, never reconnect, and sign between those stalls | Short stalls that add up to 10Δ interrupt, while a peer is disconnected and not absent |
| The same wait | It included the waiting validator's own stalls | They extend it |
| A peer is known to be stalled after S+10Δ | The same, for both validators | S+20Δ |

A short stall is one of at least Δ and 100 ms. Some threshold is inevitable, since a thread is never scheduled at once. A reconnection has a fixed number of steps, so shorter stalls delay it by a few Δ, however many there are; S must cover that.
The rule of half an interval stays for those, since S can be as low as 2Δ.

## Why no stall can be ignored

Let v be interrupted, let f peers answer, and let the other f stay silent. From then on v stalls briefly, at intervals below B.
In one run the silent peers have crashed. In the other the responders are Byzantine, and have committed a block with the silent peers during the interruption. Those run for S around each stall of v, which is too short to reconnect, and stall in between.
The inputs of v are equal for ever. If it ever votes, the second run forks. So it must wait until its stalls pause for B+S.

| Alternative | Why not |
|---|---|
| A rule at the stalled peer, which knows its own stalls | In that run it has signed before its first stall. It could keep the lenient verdict of absence safe, by giving up the third wait after long stalls, but only once every validator has that rule |
| Extend the wait by each stall | The peer may stall for B again after the hidden time |
| A signed packet from a resumed peer, which waits in the kernel of the stalled validator | On paper that ends the halt for crashed peers. It needs a dial in both directions, and Byzantine peers could prolong the wait with it. Not built |

## Can a Byzantine peer restart the wait?

Only an own stall or an interruption moves `reachable_since`; connections, answers and their absence do not. A stall is a gap between two inputs, so a backlog is none, and S3 bounds the work of one input.
That is why stalls below the threshold are not simply added up: verifying a peer's certificates can take 10 ms. [IP fragments](bug-fragments-force-recovery.md) can cause interruptions without a bound, on a host without the firewall rule.

**Tests.** `crates/consensus/tests/rules/short_stalls.rs`. `stalls_of_under_half_the_reconnection_time_restart_the_silence_of_a_peer` was the expected failure. Its stalls now cause an interruption, so it answers whichever nonce is current.
An older test required that two stalls of 700 ms be ignored, which was the bug; that row now has stalls below the threshold. The new rules were not provoked on real processes.

**Search.** No seed forked. None found the old faults either, so these runs show only that the new rules break nothing else.

| Simulator | Seeds | Failures |
|---|---|---|
| Protocol | 10,000 from 1,710,000,000, and 20,000 from 1,711,000,000 | 3 |
| Protocol, with a change | 3,000 from 1,720,000,000 | 0 |
| Protocol, with long pauses, crashes and a twin | 250 each with 3 and 5 validators | 0 |
| Node | 300 from 1,730,000,000 | 0 |

All three fail identically without this fix. [Their causes](../release-0.7.0.md#protocol-simulator) were found later.

In 83 tests of real processes on an overloaded host, no short stalls added up to an interruption. Of 487 connections that a peer closed outside a recovery, 11 were untimely.

**Cost.** Availability, on a host whose control thread has a short stall at least every 66 s:

- A recovery that needs the wait of 66 s does not end. `short_stalls_do_not_halt_a_network_whose_peer_fell_silent_during_an_interruption` is the expected failure.
- A hung or powered-off peer does not become absent. Each recovery then takes 6 s, and it needs the wait of 66 s if too few answers are current, as when the whole quorum is interrupted at once.
- While there is such a peer, 1 s of short stalls within 7 s starts a recovery.

A peer whose process has ended is absent at once only if its link is still timely when the closure is seen, outside a recovery; [the halts that this fix added](bug-short-stalls-halt-without-bound.md) are partly open. A restart of the waiting validator ends its wait, and counts as a fault.
