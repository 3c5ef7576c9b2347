# The continued chain ordered batches of an abandoned validator key

**Found by** a model that wrote none of the code.

**Symptom.** A recovery abandoned a `--validator-key` change. Two of five nodes then finalized blocks without assembling them and reported `lane_lag`, also after a restart.

**Cause.** Step 5.2 of [the manual](../../docs/monitoring.md#a-fork) kept `data/batches/segments` of a node for which step 3 printed no block. They held batches that the abandoned key had signed. The continued chain ordered them in the earlier epoch, and the other nodes rejected them.

**Fix.** The step moves all of that node's `data/` away.

**Test and cost.** Those of [the lost payment](bug-kept-segments-repeat-lost-payment.md), which has the same cause. That test abandons no change; only the finder's script, which is not in the repository, ran this case.
