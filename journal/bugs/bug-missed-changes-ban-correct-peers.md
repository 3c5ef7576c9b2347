# A node that had missed changes banned its correct peers for 30 s

**Found by** a model that wrote none of the code.

**Symptom.** A follower that had missed 24 changes knew the last epoch after a few seconds, but fetched no block for 30 s. A race gave the same after two changes.

**Cause.** A peer answers with blocks of its own epoch. The node verified their certificate with the last committee that it knew, and took the failure for a lie. The fetcher of result records did the same with a certificate from a later epoch (E7).

**Fix.** A new epoch ends the back-offs of both fetchers. A retry before that would fail again, so the pause itself stays. A certificate above the last known boundary that does not verify ranks its sender as incomplete, not as a liar, so the lanes still use that peer.

**Test.** `follower_fetches_at_once_from_an_upstream_whose_epoch_it_has_just_learned` in `crates/replica/src/header_sync/tests/catch_up.rs`, and `new_epoch_ends_the_back_off_after_an_invalid_answer` in `crates/replica/src/state_transfer/tests/mod.rs`.

**Cost.** A liar gets one more request per change.
