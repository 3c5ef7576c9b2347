# A correct peer that closed a connection after its suspension counted as a fault, and the chain forked

**Found by** a model that wrote none of the code.

**Symptom.** Of five validators with default parameters, two returned to old disks, and the others stalled for under 60 s each. One host was suspended for 17Δ, and stalled again just after it resumed. A balance was paid twice.

**Cause.** The idle timeout included the node's own suspension, during which its host dropped the input. So a correct validator closed its connections on resuming, and its peers took it for crashed. Under protocol version 3, such an absent peer also replaced one of the f + 1 current answers of a recovery, so the answers of the two faulty validators sufficed.

**Fix.** The idle timeout counts anew after a stall that interrupts the input. The rule of version 3 is removed, since it turned every wrong verdict of absence into a way to fork.

**Test.** `idle_timeout_counts_from_the_end_of_an_interrupting_stall` in crates/network/tests/mesh/barrier.rs, and `an_absent_peer_makes_up_for_no_current_answer` in crates/consensus/tests/rules/recovery.rs.

**Cost.** An earlier crash no longer ends [the halt under recurring stalls](bug-repeated-stalls-renew-dead-peer.md), as in 0.6.0. A resumed node finds a dead connection up to 20Δ later.

## Second fix

The first fix removed one reason for which a correct peer closes a connection, and kept the assumption that it has none. By a reading of the code there were three more, after which a recovery did not wait for that peer. 0.6.0 has them too.

| The correct peer closes the connection, since | Now |
|---|---|
| Its suspension ended within one retransmission timeout of 20Δ, and its idle timeout expired | A closure makes a peer absent only if its link was timely. A peer that gets no input echoes no probe |
| It was suspended at the end of its handshake, which timed out | The same, since that link was never measured |
| Its send queue overflowed | The link is timely then, so the rule is at the peer that closes it: f + 1 current answers do not replace that of the other side |

The last measurement is stale after an own stall, so a closure within Δ of a short stall proves nothing either.
Never taking a closure for a crash would be simpler. But for 66 s after every crash, each recovery would then take 6 or 66 s.

**Tests.** `a_peer_that_closes_an_untimely_connection_is_awaited`, `a_peer_that_closes_its_connection_during_an_own_short_stall_is_awaited` and `current_answers_do_not_replace_that_of_a_peer_whose_queue_has_overflowed` in `crates/consensus/tests/rules/short_stalls.rs`.

**Cost.** A peer that is killed while it hangs, or while its round trip exceeds 2Δ, counts as silent instead of crashed. After an overflow, a recovery waits 66 s instead of 6 for that peer.

**A gap on paper,** found by a model that checked Lemma 6: the idle timeout counted from the start of the turn that had read the last probe. After three exactly timed stalls, a peer could thus close a link that was timely for the other side.
It now counts from the probe's handling, and never moves back.

The same model showed the second part on real processes. Of 16 validators, one that resumed from a stall of 25Δ closed a silent peer's connection after 0.05 s instead of 4 s, in 3 of 3 runs.
Its first poll had spent its budget before that peer's turn, and so set the start of the idle time to a moment before the stall. Both parts need a stall inside one poll, which no test in CI can place, so they have none.
