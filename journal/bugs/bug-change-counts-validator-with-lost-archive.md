# A change removed the only holders of old batches

**Found by** a model that wrote none of the code, at dd28f8a.

**Symptom.** One of three validators had lost its archive, and had not fetched it again. `change submit` removed the other two and exited with 0. The manual then says to stop them, although they had the only copies. That breaks E2 and P1.

**Cause.** The readiness check took the recorded heights of headers and results for the whole log, and classified `damaged_data` and `archive_unavailable` as harmless.

**Fix.** A node reports `has_unreadable_blocks` while an index names a missing segment, the scan has an unrepaired batch or header, or its archive is unavailable. Such a node does not count toward the next quorum if the change removes, suspends or replaces a running validator that reports no such loss.
It counts in any other change: the check has no override, and a record that no node has would otherwise prevent every change for good.
[A later fix](bug-change-removes-holders-with-unmounted-archive.md) ignores the leaving node's report, and adds an override.

**Tests.** `change_that_leaves_only_a_validator_with_a_lost_segment_is_refused` in `crates/cli/tests/change_guards/backfill.rs`, and `unreadable_blocks_prevent_only_the_removal_of_a_node_that_may_have_them`.

**Cost.** One field of `GetStatus`. Such a change waits for the repair, or for the archive. Damage that the scan has not reached is not known. A node still fetches no lost batch from a removed member.
