# A forged copy of an owner's next batch stopped its lane

**Found by** a model that wrote none of the code.

**Symptom.** A member predicted an idle lane's next header, and pushed it to the owner with an invalid signature. The owner never sent or held that batch, so its lane ordered nothing until a restart.

**Cause.** An entry with a batch's id was taken for that batch. `send_own_batch` returned because of the unverified copy, and the copy's verdict then removed the entry. For the same reason, an entry of any lane kept the signature of the first copy, even if a later copy was the one that passed verification.

**Fix.** A sealed batch replaces the unverified copies, and bans the senders of differing ones. An entry takes the signature of each copy that is verified next.

**Tests.** `forged_copy_of_the_next_own_batch_does_not_stop_the_lane` and `forged_copy_does_not_leave_its_signature_in_the_entry_of_the_genuine_batch` in `crates/lanes/tests/rival_copies.rs`; both failed before the fix.

**Cost.** None.
