# A change removed the only holders of old batches while their archive was unmounted

**Found by** a model that wrote none of the code, at 43a5a17. It is a gap in [an earlier fix](bug-change-counts-validator-with-lost-archive.md).

**Symptom.** One of three validators had lost its archive. The archive of the other two was intact, but not mounted. `change submit` removed those two and exited with 0, and a settled payment stayed unreadable. That breaks E2 and P1.

**Cause.** The check required a readable log of the next quorum only if an active member left that answered and reported no unreadable block. It took a report of damage, no answer, or an earlier suspension for proof that the leaving node had nothing that the others lacked.

**Fix.** The inference is deleted. The next quorum needs a readable log whenever a change suspends, removes or replaces a node, whatever that node reports. Other changes ignore unreadable blocks, as before.
No report distinguishes a block that no node has from one on an unreachable disk, so the submitter decides that case with `--allow-unreadable-blocks`, which the refusal names. The leaving node's report has no influence on this check, so it cannot prevent its removal.

**Tests.** `damaged_or_unreachable_node_may_have_the_only_copy_of_a_block` and `unreadable_blocks_prevent_only_a_change_that_may_lose_a_copy_of_the_log` in `crates/cli/src/commands/change/readiness/tests.rs`.
`change_that_leaves_only_a_validator_with_a_lost_segment_is_refused` also applies its change with the option.

**Cost.** One option. While the next committee has no quorum without unreadable blocks, each such change needs it, including the removal of a dead validator. Damage that the scan has not reached, or on a node before 0.5.0, is not known.
