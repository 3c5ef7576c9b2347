# The node simulator failed to inject damage on a disk that it had filled

**Found by** seed 1820000018 of the node simulator, in [the campaign of 0.7.0](../release-0.7.0.md#node-simulator), which a model ran.

**Symptom.** The run ended with "disk full" for a temporary file of the write-ahead log, while that node was stopped.

**Cause.** `DamagedWal` replaces the log through a temporary copy, and an overlapping `FullDisk` left no space for it. The error was the simulator's own.

**Fix.** The capacity is raised for that one write, and then restored. No check has changed.

**Test.** The seed passes, and still has both faults at once. It is no test, since the next change of the code gives it another schedule.

**Cost.** None; the product is unchanged.
