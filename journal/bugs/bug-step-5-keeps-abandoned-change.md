# The recovery procedure kept a change above the agreed block

**Found by** a model that wrote none of the code.

**Symptom.** Two validators of three made a change while the third was stopped, and then lost `data/`. Step 7 of [the manual](../../docs/monitoring.md#a-fork) refused them as behind; with `--discard-changes`, the network finalized nothing.
A node that started later with the change made both running validators exit with status 5.

**Cause.** Step 5 kept `known-changes`, on [the assumption](bug-step-5-keeps-abandoned-block.md) that a lagging node holds nothing above the agreed block. Its peers adopted the abandoned change.

**Fix.** Step 5 removes every copy of the node's own changes above its log (`genesis.toml`, `data/changes`, `known-changes`), and copies `data/changes` of a node of step 4 to `known-changes`.

**Safety argument.** Step 4 leaves in that file exactly the changes that the agreed block follows. So every reset node knows the end of each epoch that the agreed chain has ended, before it starts.
Only the epoch of the agreed block is reopened, which is what abandoning the change means.

**Tests.** In `crates/cli/tests/epoch_recovery/forks.rs`, `recovery_discards_a_change_above_the_agreed_block` fails with the former step.
`nodes_that_are_behind_keep_their_change_and_continue_from_the_agreed_block` checks that a reset node starts in the agreed epoch without any peer.

**Cost.** A member sends one file to the others. Keys that the abandoned change retired vote again until the members repeat it.

**Limits.** Nothing records that a change was abandoned, so a node that skips the step can still halt the others.

**Deleted or renamed since.** `nodes_that_are_behind_keep_their_change_and_continue_from_the_agreed_block`, `recovery_discards_a_change_above_the_agreed_block`, in 5ee3083d.
