# The recovery procedure let lagging nodes fork the chain

Found by a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** Two of three members restored backups from before a change, and followed the manual. `member confirm-log` deleted their `known-changes`, and they continued the ended epoch without a settled payment.

**Cause.** The manual confirmed each node's own last block instead of the agreed one. The command took every change beyond the end of the log for another chain's.

**Fix.** The command deletes a change only if the node's own chain contradicts it, or with `--discard-changes`. In the manual, only the agreed block is confirmed; a node that is behind gives up its write-ahead log, and so waits until it has that block.

**Test.** `nodes_that_are_behind_keep_their_change_and_continue_from_the_agreed_block` in `crates/cli/tests/epoch_recovery`.

**Cost.** One option, and a second stop of lagging nodes. The command cannot know the agreed block: it trusts the hash that it is given.

**Deleted or renamed since.** `nodes_that_are_behind_keep_their_change_and_continue_from_the_agreed_block`, in 5ee3083d.
