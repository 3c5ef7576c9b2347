# A correct peer that closed a connection after its suspension counted as a fault, and the chain forked

**Found by** a model that wrote none of the code.

**Symptom.** Of five validators with default parameters, two returned to old disks, and the others stalled for under 60 s each. One host was suspended for 17Δ, and stalled again just after it resumed. A balance was paid twice.

**Cause.** The idle timeout included the node's own suspension, during which its host dropped the input. So a correct validator closed its connections on resuming, and its peers took it for crashed. Under protocol version 3, such an absent peer also replaced one of the f + 1 current answers of a recovery, so the answers of the two faulty validators sufficed.

**Fix.** The idle timeout counts anew after a stall that interrupts the input. The rule of version 3 is removed, since it turned every wrong verdict of absence into a way to fork.

**Limit.** By a reading of the code, a suspension that ends within one retransmission timeout of 20Δ can still close the connection. A recovery does not wait for an absent peer, which forked 0.6.0 too in this case.

**Test.** `idle_timeout_counts_from_the_end_of_an_interrupting_stall` in crates/network/tests/mesh/barrier.rs, and `an_absent_peer_makes_up_for_no_current_answer` in crates/consensus/tests/rules/recovery.rs.

**Cost.** An earlier crash no longer ends [the halt under recurring stalls](bug-repeated-stalls-renew-dead-peer.md), as in 0.6.0. A resumed node finds a dead connection up to 20Δ later.
