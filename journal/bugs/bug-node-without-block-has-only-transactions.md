# A recovery loses transactions that only a node without headers stores

**Open. Found by** a model that wrote none of the code.

**Symptom.** The nodes of step 4 of [the manual](../../docs/monitoring.md#a-fork) have the header of an agreed block, and the only copy of its transactions is on a node for which step 3 prints no block. Step 5.2 moves that copy away. No node then assembles the agreed block, and a recovery from an earlier block loses the payments.

**Why it is open.** The segments mix agreed and abandoned batches, and no command separates them.

**Attempt.** The step kept `data/batches/segments`. That [settled a lost payment](bug-kept-segments-repeat-lost-payment.md), [ordered batches of an abandoned key](bug-kept-segments-have-abandoned-key.md) and [kept nodes from starting](bug-kept-segments-have-abandoned-lane.md), so it was reverted.

**Workaround.** It passed twice with five validators and no abandoned change, and was not run with one.

1. In step 5.2, move everything in that node's `data/` away except `data/batches/segments`.
2. After step 5.3, start only that node and one node of step 4, until the latter has assembled the agreed block.
3. Stop both, and move the former's `data/` away.
4. Begin a second recovery, as step 7 describes.

**Test.** `recovery_keeps_the_batches_of_a_node_without_headers`, in `crates/cli/tests/epoch_recovery/forks.rs`, follows the steps without the workaround, and is expected to fail.

**Closed** in 0.6.0 by [the recovery from reports](../recovery-by-decision.md).
