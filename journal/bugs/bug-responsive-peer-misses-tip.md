# A peer that became responsive again waited for a lane's tip

**Found by** simulator seed 832006931: a batch missed its commit bound of 5.6 s, on a link of 500 ms.

**Cause.** An owner sends no batches to a peer whose statuses are late. It sent its tip on a new connection, but not when the statuses resumed on the old one. With f Byzantine validators
the quorum needed that peer, so the lane's last batch waited for the resending of a stuck tip: four round trips from the lane's last progress.

**Fix.** The first status after a silence is answered with the own tip, unless the peer has acknowledged it or refuses the lane.

**Tests.** `peer_that_becomes_responsive_again_gets_the_batch_that_it_missed`, and the seed in `crates/simulator/tests/time_bounds.rs`.

**Cost.** One batch per peer and silence, which lasts at least 400 ms. A reconnection already obtains as much.
