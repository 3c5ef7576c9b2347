# An old result record that was corrupt on every node halted execution

**Found by** a model that wrote none of the code.

**Symptom.** It was found by reading. In a test, three validators had lost their id index and had a flipped bit in the result record of height 2. No payment with an id settled in 120 s.

**Cause.** The rebuild of the index assumed that some peer has each record. A start computed a record again only if its scan after the store's last checkpoint had skipped it.

**Fix.** A node whose execution has waited for 20 s, while blocks are finalized, records the height and exits. Its next start asks the peers for 10 s, and then replays from below that record. A node that is cut off, or that gets later results from its peers, keeps waiting.

| Other option | Why not |
|---|---|
| Read the records of every index gap at the start | It delays each such start, and replays the log although a peer would supply the record later |
| Replay in the running process | A second ledger and a second id index. The record also needs a new certificate from a quorum |

**Open.** Only nodes that replay sign the block again. If fewer than a quorum halt, and the others are no quorum either, the replay waits at that block. This is by a reading of the code.

A record that execution does not need stays unreadable: new payments settled, while `lookup` and `log --transactions` failed in three tries each. The expected failure is `old_result_record_that_only_a_lookup_needs_and_no_node_has_is_computed_again`.
Its first version failed for another cause: no run of the id index covered the record, so execution halted as above. A replay at a failed lookup would let one request restart a quorum.

**Test.** `old_result_record_that_every_index_needs_and_no_node_has_is_computed_again` in crates/cli/tests/state_transfer.rs, and `only_a_stall_with_new_blocks_and_without_new_results_is_a_halt`.

**Cost.** One restart, and a replay that usually begins at height 1.
