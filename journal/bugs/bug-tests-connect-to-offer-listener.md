# Two tests took the listener of a state transfer for the API

**Found by** CI, and explained by a model that wrote none of the code.

**Symptom.** On overloaded hosts, `a_node_that_replays_refuses_until_its_answers_are_current` twice got a connection reset instead of `UNAVAILABLE`. `a_revocation_ends_open_streams_on_every_node_and_survives_a_lost_disk` once waited 120 s for a node to catch up.

**Cause.** Both tests start a node on an empty disk, and keep the first connection that its API port accepts. That channel never reconnects. If the state transfer takes over 3 s, `OfferListener` opens the port first, and closes its connections when the API starts.
The first test then saw the closed connection. The second polled it until its timeout, although the node had caught up.

**Proof.** A preloaded library delayed the first sync of the `transfer` thread by 3.5 s. The unchanged first test then failed in 6 of 6 runs, twice with the message from CI, and the second in its one run, with the same timeout. What delayed the transfer in CI is not recorded.

**Fix.** The tests were wrong. They now connect as soon as the transfer has ended, and keep all their assertions. With the same delay, both passed 6 of 6 runs.
The node is unchanged, since both clients repeat a call after any failure but a quorum's denial, and open a new connection for it. For Python, that is by a reading of `ValidatorPool.absorb_failure`.

**Test.** `a_client_that_a_node_refuses_during_its_state_transfer_reconnects_after_it` holds a transfer open, and checks the refusal and the Rust client's reconnection. No test had reached that refusal.

**Cost.** None.
