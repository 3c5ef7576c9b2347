# The recovery from a fork hung unless the majority kept its chain

Found by a model that wrote none of the code.

**Symptom.** Two of three validators moved their data away, as the manual said, so that the third's chain with a confirmed payment would continue. They fetched it, and reported `data_lost` indefinitely.

**Cause.** A validator without a write-ahead log waits for f + 1 peers that have one. That is right, since it cannot know that it has the last commit. But the members can know, and had no way to say so.
By reading, a node of the continuing chain can also have adopted the other chain's lock and later blocks before it halts.

**Fix.** `member confirm-log --block-hash` takes the members' decision. It refuses a log that does not end with that block. It drops the blocks, changes and lock that do not belong to it, and writes the block's commit
certificate into the write-ahead log, so that no quorum of confirmed nodes can start below it. `--first-start` would have checked nothing.

**Tests.** Both tests of a fork in `crates/cli/tests/epoch_recovery/forks.rs` follow the manual, and compare the balance afterwards.

**Cost.** One more command, and a second stop of the nodes that fetch the log.
