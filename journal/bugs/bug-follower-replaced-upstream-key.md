# A follower stopped when its only upstream replaced its transport key

Found in a review of epochs, by a model that wrote none of the code.

**Symptom.** The follower logged an unexpected key, and got no block until an operator gave it a new genesis file.

**Cause.** It learned changes only over the connection that the change had made impossible.

**Fix.** While it gets no block, it asks the API of the validators among its upstreams for changes, whichever key they have, and verifies those. The key of an admitted follower permits that one call.

**Test.** `follower_learns_the_change_that_replaces_the_key_of_its_only_upstream` in `crates/cli/tests/change_guards`.

**Cost.** One connection every 3 s during a stall. A client still needs one known transport key.
