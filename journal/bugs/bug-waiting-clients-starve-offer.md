# Reconnecting clients starved `OfferChange` during a state transfer

**Found by** a model that wrote none of the code.

**Symptom.** With 1,200 waiting log readers, a validator in state transfer [was offered](bug-state-transfer-misses-offered-change.md) no change, and the network stayed halted with one fault. That breaks P9.

**Cause.** The listener slept before each `accept`, and served under 500 connections a second, so its accept queue filled. An offer needs two connections, and had 2 s for both.

**Fix.** The listener uses the API's accept loop, with its rate of 1,500 connections a second for each of `api_threads`. An offer has 15 s, and runs in a task of its own, at most one per peer.

**Test.** `reconnecting_clients_do_not_starve_an_offer_during_a_state_transfer` in `crates/cli/tests/epoch_recovery/handover.rs`.

**Cost.** `api_threads` more threads during a transfer, and up to 1,024 connections instead of 64, each of which can buffer one offer of 130 kB. Connections above the API's rate can still delay an offer, as they delay any call.
