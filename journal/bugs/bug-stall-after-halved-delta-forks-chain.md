# A short stall of a validator that was two halvings of Δ behind forked the chain

**Found by** a model that wrote none of the code, in its review of the changed rule E8, and shown on three processes.

**Symptom.** Two changes lowered Δ from 1,000 to 250 ms while one validator's entry was delayed. It was then paused for 6.5 s, and its peers closed their connections. It noticed no interruption, and beside one old disk it finalized a chain without a settled payment. Release 0.6.0 does the same.

**Cause.** A stall is an interruption from 10 of the validator's own Δ, and a peer closes a connection after 20 of its Δ.

**Fix.** A validator remembers its stalls of a second or more until it has finalized an ordinary block that is dated after them, which proves that no peer was in a later epoch. The first fix took the own lock after the stall as that proof. A second model forked the chain again, with signals alone: the validator's first write failed, which dropped the connection with the unread lock on the boundary. Each entry compares them with the new epoch's bound, and one that skips an epoch counts them all. Counting every connection that closed after a later epoch's marker was simpler, but a Byzantine peer could then cause a wait of 66 s by hanging up.

**Test.** `stall_at_the_boundary_is_judged_by_the_delta_of_the_next_epoch` and `stall_is_an_interruption_if_an_epoch_is_skipped_unless_a_later_block_precedes_the_boundary` in `crates/consensus/tests/rules/epochs.rs`.
