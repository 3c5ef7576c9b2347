# A payment that a recovery had lost settled after its replacement

**Found by** a model that wrote none of the code.

**Symptom.** A recovery lost a payment, and the payer replaced it under a new sequence. A node without headers then returned, before the first payment had expired, and both settled.

**Cause.** After [an earlier fix](bug-step-5-removes-only-batches.md), step 5.2 of [the manual](../../docs/monitoring.md#a-fork) kept `data/batches/segments` of a node for which step 3 printed no block. It assumed that no block would order the batches above the agreed block, but the node's lane continues from them.

**Fix.** The step moves all of that node's `data/` away. The signed transaction stays valid, and another node may hold it, so the manual also says to repeat a lost payment with the same sequence or ids.

**Test.** `recovery_does_not_settle_a_lost_payment_of_nodes_without_headers`, in `crates/cli/tests/epoch_recovery/forks.rs`, fails with the former step.

**Cost.** The node fetches every batch again, and [may have had the only copy](bug-node-without-block-has-only-transactions.md).
