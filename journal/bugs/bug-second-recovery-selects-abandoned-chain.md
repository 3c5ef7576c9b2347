# A second recovery continued the chain that the first had abandoned

**Found by** a model that wrote none of the code, in the last check of 0.7.0, on real processes.

**Symptom.** A validator applied a decision that abandoned 1,600 of its blocks, and stayed down. The others confirmed payments in 1,100 new blocks. In a second recovery with all reports, `decide` selected the abandoned chain without asking for `--chain`, and only listed the live one as abandoned.
Afterwards a confirmed receipt was invalid, and an abandoned payment was settled.

**Cause.** Abandoned blocks may extend a finalized block as a lock does, so that the members can begin again. That extension was ruled out only if the live chain's samples had the very next height, which they lack after 1,024 blocks. Otherwise the longer one won.

**Fix.** A block gets no extension that a longer finalized chain supersedes: one that has another hash at any of its heights, or a block from after a later recovery. The two chains of a fork keep their own extensions.

**Test.** `second_recovery_does_not_restore_abandoned_blocks_once_the_network_has_continued`.

**The same with a node that has missed the decision,** which the model that tested the fix suspected: its long chain is finalized, and its samples can lack every height of a short continued one. `decide` then saw no fork, and preferred the long chain.
It now counts a recovery that only the shorter chain has passed through as a fork, and asks for `--chain`. The test is `chain_of_a_node_that_has_missed_a_recovery_is_a_fork`.

**Limit.** If the members begin again after `apply --abandon-unreported`, and before the network has continued, the second decision restores the abandoned blocks only up to the first one that is evicted or follows a change: 311 of 418 in one run.
The operator had abandoned those explicitly. `decide` said that it kept every finalized block, and now excepts those that an earlier recovery has abandoned.
The expected failures are `second_recovery_restores_abandoned_blocks_that_are_evicted`, which gets 4 of 8 blocks, and `second_recovery_restores_abandoned_blocks_that_follow_a_change`, which gets 8 of 12.
No fix was attempted. One needs `inspect` to report the abandoned changes, and the blocks of the abandoned segments.
