# Nodes with a batch of an abandoned member did not start

**Found by** a model that wrote none of the code.

**Symptom.** A recovery abandoned an `--add-member` change. After step 6, three of five nodes waited for a change, with "data/batches was written for 6 lanes", and the network did not continue.

**Cause.** Step 5.2 of [the manual](../../docs/monitoring.md#a-fork) kept `data/batches/segments` of a node for which step 3 printed no block. The batch store refuses a batch of an unknown lane, also [without a checkpoint](bug-checkpoint-keeps-abandoned-lane.md).

**Fix.** The step moves all of that node's `data/` away.

**Test and cost.** Those of [the lost payment](bug-kept-segments-repeat-lost-payment.md), which has the same cause. That test abandons no change; only the finder's script, which is not in the repository, ran this case.
