# A validator that fell nine epochs behind forked the chain

**Found by** a model that wrote none of the code, in its review of the changed rule E8, and shown on three processes.

**Symptom.** With one validator's entry delayed over nine changes, one stall of 7 s and one old disk, a settled payment was lost. Eight changes were harmless, and so was 0.6.0.

**Cause.** [The fix of false markers](bug-false-epoch-marker-halts-change.md) dropped the frames of a peer that was over eight epochs ahead, and declared that validator faulty. It neither knew nor reported that.

**Fix.** Those frames go into summaries too. A link keeps the summaries of its eight lowest and its eight highest epochs, so a liar's markers take bounded memory and displace only its own. An epoch between those has a successor that has finalized a block, for which H2 and no message is the argument. The added sentence of H1 is deleted. The review also found, by reading, that frames which arrived after an entry had freed the buffer could overtake their epoch's summary; they now join it.

**Test.** `summaries_of_the_next_and_of_the_latest_epochs_are_kept_however_far_ahead_a_peer_is` and `no_frame_overtakes_the_summary_of_its_epoch` in `crates/replica/src/control_plane/epoch_gate.rs`.
