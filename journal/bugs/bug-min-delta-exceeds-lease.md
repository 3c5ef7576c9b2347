# With a large `min_delta_ms`, no node serves a client

**Found by** a model that wrote none of the code, by following the procedure for a bound that the network cannot meet.

**Symptom.** With Δ = 50 ms and `min_delta_ms = 6000`, blocks were finalized, but `change submit` failed, since no node became current.

**Cause.** The lease follows the ledger's Δ, and an ordinary head proof waits for the raised one. A node's own rounds never asked for immediate signatures.

**Fix.** They do if the lease is shorter than 16 times the raised Δ. That repairs the case while every validator answers, and the links' real delay fits the lease several times.
**Open:** with a validator down, or links that slow, no node becomes current. A longer lease would let a node accept a credential after `credential revoke` has returned, since that command waits only for the ledger's parameters. A complete fix needs a second lease that admits only approvals and the reads of `change submit`, and the same exception in the client's age limit.

**Test.** `nodes_are_current_although_delta_is_as_long_as_the_lease` in `crates/replica/src/freshness/tests.rs`. `quorum_is_current_although_delta_is_as_long_as_the_lease` is the expected failure.

**Cost.** One more signature per validator and round while such a bound is set.
