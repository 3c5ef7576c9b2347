# A false epoch marker stops all payments for 70 s at a change

**Found by** a model that wrote none of the code, with one lying validator of three.

**Symptom.** The liar had sent the marker of epoch `u64::MAX` and small frames for 12 s. At every later late entry, both correct validators waited 66 s for it.

**Cause.** A peer whose frames of a later epoch exceeded the buffer counted as one whose messages were lost. The marker proves nothing, and nothing reset that state.

**Fix.** An overflow no longer loses what safety needs, so nobody waits for it; [the options](../state-across-epochs.md#frames-of-a-later-epoch) explain why a check of the marker was not enough. Its first version dropped the frames of distant epochs, [which could fork the chain](bug-nine-epochs-behind-forks-chain.md).
A barrier during a recovery also no longer makes an entry timely: the lock on the boundary may still be in its sender's kernel then.

**Test.** `overflow_of_a_silent_peer_does_not_prolong_startup`, `validator_signs_nothing_in_the_rounds_whose_echoes_an_overflow_has_dropped` and `barrier_during_a_recovery_does_not_make_an_entry_timely` in `crates/consensus/tests/rules/epochs.rs`. The first two replace a test that required the 66 s.
`frames_of_a_false_distant_epoch_affect_no_entry` and `highest_blames_lock_and_echo_outlast_an_overflow_and_their_connection` in `crates/replica/src/control_plane/epoch_gate.rs`.

**Cost.** At most four messages per peer and epoch.
