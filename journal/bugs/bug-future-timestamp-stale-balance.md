# An outdated balance verified

**Found by** a model that wrote none of the code.

**Symptom.** With a log that was dated 300 s ahead, a validator that had been cut off for 30 s answered with a superseded balance, and a new client accepted it. So did a follower for 6 s after a restart.
On any network, one faulty node could serve a balance, a head or the end of a statement that was `max_answer_age` old.

**Cause.** Nodes and clients inferred that a state is current from its timestamp. Revocations at a lagging node rest on the same age.

**Fix.** A quorum signs, over a nonce of the client, that it had finalized no later block. Both libraries accept no balance, head or end of a feed below that height.
A node also notes when it first knew each finalized head. If that head was dated ahead, a state is as old as the last head that it includes (`crates/api/src/block_age.rs`).

The height of an absence could not serve: the node chooses it, and the signers vouch only for the subject. Signatures on each validator's own height would need other messages, and a filter for invented heights.
So a validator remembers its height at the first sight of a nonce, and the node retries with later blocks.

With f Byzantine signers, a block can still be hidden until its finality has reached the one correct signer. Two quorums of n = 2f + 1 need share no correct validator, so only a wait of that length in every read would exclude it.

**Tests.** `new_client_skips_a_validator_that_answers_from_the_past_of_a_log_that_is_dated_ahead`, `node_that_proves_the_current_height_cannot_serve_an_earlier_balance`, `head_is_signed_only_from_the_height_at_which_its_nonce_arrived`,
Python's `test_new_client_refuses_a_superseded_balance` and `test_replayed_head_proves_no_balance_and_no_end_of_a_feed`, and the two in `block_age.rs`.

**Cost.** A call and a bulk round trip more per read, and under load the wait for a checkpoint. Each validator signs once per attempt. Those reads fail as soon as the node reaches no quorum, instead of 5 to 7 s later,
and are as slow as the q-th fastest bulk link and execution. `pay` reads its payer without the proof, and heads have their own permits, so a payment waits for neither. Clients of 0.5.0 need nodes of 0.5.0; earlier clients keep working, without the guarantee.

**Deleted or renamed since.** `head_is_signed_only_from_the_height_at_which_its_nonce_arrived`, in 990426f5.
