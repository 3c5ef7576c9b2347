# `confirm-log` misjudged the log of a killed node

Found by a model that wrote none of the code.

**Symptom.** A node that was killed between storing a change and storing the epoch's first block could not confirm that block. After any kill, the command could understate the stored transactions, and so offer too short a log.

**Cause.** The command assumed the files of a clean stop. Start-up stores the blocks around a boundary, and assembles the batches after the last checkpoint; the command did neither.

**Fix.** It stores those two blocks if they continue the stored chain, and advances through the blocks whose batches are all stored.

**Test.** Both tests in `crates/cli/tests/epoch_recovery/killed_nodes.rs`. They construct the files that a kill leaves.

**Cost.** The command may append two headers even without `--block-hash`. It does not read a header that only the write-ahead log has.
