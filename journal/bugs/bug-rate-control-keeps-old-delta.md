# Rate control keeps the old Δ after a change

**Found by** a model that wrote none of the code, with a link that is slower than configured.

**Symptom.** After Δ was lowered from 1,600 to 200 ms, 75 to 96% of a validator's control messages missed it, and the node never reduced its bulk rate.

**Cause.** `RateController` derived its target delays once, at the start.

**Fix.** Δ is an argument of each update. The connector's handshake timeout and published addresses, the certifier's broadcast interval and the default batch interval were also fixed at the start, and [now follow the epoch](../state-across-epochs.md).
With a load average of 60 to 100 on 32 cores, 9, 15, 22 and 55% of the messages then missed Δ, and 10, 10, 17 and 51% after a restart. So the change no longer matters. The high figures had [another cause](bug-deep-queue-becomes-base-delay.md).

**Test.** `live_flood_keeps_the_queue_below_a_delta_that_a_change_has_lowered` in `crates/network/src/rate_control/tests/mod.rs`, and `handshake_timeout_follows_a_reconfiguration` in `crates/network/tests/mesh/handshakes.rs`.

**Cost.** A change that alters the handshake timeout or an address abandons the open handshakes.
