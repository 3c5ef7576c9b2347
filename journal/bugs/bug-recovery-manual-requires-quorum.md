# The recovery manual asked for one confirmation too many

**Found by** a model that wrote none of the code.

**Symptom.** An even committee continued once half of it had run `confirm-log`. The manual asked for a quorum, and the next `confirm-log` failed, since that node's log had passed the agreed block.

**Cause.** A validator without its write-ahead log waits for f + 1 peers that have theirs. That is a quorum only in an odd committee.

**Fix.** The manual says f + 1, and to confirm no further node. The rule is safe: one of f + 1 confirmed validators is correct, and gives the others the agreed block before they vote. A block still needs a quorum.

**Test.** `half_of_an_even_committee_continues_from_the_agreed_block` in `crates/cli/tests/epoch_recovery/forks.rs` follows the corrected steps. No code changed.

**Cost.** None. [A later fix](bug-confirm-log-drops-new-lock.md) makes the command refuse a further node that has voted.

**Deleted or renamed since.** `half_of_an_even_committee_continues_from_the_agreed_block`, in 5ee3083d.
