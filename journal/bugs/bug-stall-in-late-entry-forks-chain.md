# A stall during the start-up of a late entry forked the chain

**Found by** a model that wrote none of the code, in its review of the changed rule E8, and shown on three processes.

**Symptom.** One validator entered an epoch late, and was paused for 10 s within that start-up, while the others settled a payment. Then the second was paused, and the third restarted from an old disk, which is the one tolerated fault. The first ended its start-up after 6.6 s, and finalized a chain without the payment. Release 0.6.0 does the same.

**Cause.** An interruption during a start-up only restarted it. That is right after a restart, when the validator counts as faulty. One that enters an epoch while it runs is correct, so nobody covers for the messages that it loses.

**Fix.** Such a start-up adds the peers of each interruption to those that it awaits as a recovery does.

**Test.** `interruption_of_a_late_entry_waits_for_stalled_peers` in `crates/consensus/tests/rules/epochs.rs`.

**Cost.** If such a peer does not answer, the start-up takes as long as a recovery: 6 s with f + 1 current answers, and otherwise 66 s.
