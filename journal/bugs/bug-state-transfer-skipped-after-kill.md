# An empty directory cancelled the state transfer

**Found by** a model that wrote none of the code.

**Symptom.** After a kill during the first start, or with an empty mount point such as `data/wal`, a node with a new disk replayed the whole log.

**Cause.** A directory's existence counted as a log, and that of `wal/` as a network's first start.

**Fix.** A log is a segment file. A first start is a write-ahead log with its mark and no record of consensus.

**Tests.** `empty_directories_do_not_prevent_a_transfer` in `crates/cli/tests/state_transfer.rs`.

**Cost.** None.
