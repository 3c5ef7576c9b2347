# The recovery procedure removed the only copy of confirmed payments

**Found by** a model that wrote none of the code.

**Symptom.** Only a lagging node stored the transactions of some agreed blocks. In step 5.2 of [the manual](../../docs/monitoring.md#a-fork), `member confirm-log` failed on it, because of a corrupt header or because `data/blocks` was a mount point. No node then assembled the agreed block, and a recovery from an earlier block lost the payments.

**Cause.** [An earlier fix](bug-step-5-keeps-abandoned-block.md) moved all of `data/` away after any failure, although a failure does not show that the log is of another chain.

**Fix.** After a failure, the step moves only the write-ahead log, the changes, the evidence file and the headers. If the command prints no block at all, the step moves all of `data/` away, because [kept batches are ordered again](bug-kept-segments-repeat-lost-payment.md). That case is [a separate bug](bug-node-without-block-has-only-transactions.md).

**Test.** `recovery_keeps_the_batches_of_a_node_whose_confirmation_fails`, in `crates/cli/tests/epoch_recovery/forks.rs`, fails with the former step.

**Cost.** The node fetches its headers again.

**Deleted or renamed since.** `recovery_keeps_the_batches_of_a_node_whose_confirmation_fails`, in 5ee3083d.
