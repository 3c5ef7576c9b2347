# A correct peer became absent across an own short stall, and the chain forked

**Found by** a model that wrote none of the code.

**Symptom.** With five validators, Δ = 400 ms and `startup_timeout_ms` = 3000, one validator stalled for 58 s, ran for S, and stalled again. Another stalled for 3.4 s meanwhile, which is no interruption. Its next recovery did not wait for the first, and beside two old disks a balance was paid twice. 0.6.0 has the same fault.

**Cause.** Silence for B+S proves a fault only if this validator could accept a connection meanwhile. Only an interruption restarted that time.

**Fix.** When own stalls cover half of the last S, the silence of each peer that is not yet absent counts anew, and so does a recovery's wait of B+S. Restarting them at every stall would keep a crashed peer present for good on a loaded host.

**Limit.** A peer that runs for only S between two long stalls, and needs over half of that to reconnect, can still be missed. Only the last 16 stalls are counted. The time that makes a peer known to be stalled is not restarted.

**Test.** The two tests in crates/consensus/tests/rules/recovery.rs whose names begin with `short_stalls_that_may_have_prevented_a_reconnection`. `stalls_of_under_half_the_reconnection_time_restart_the_silence_of_a_peer` is the expected failure for the limit.

**Cost.** The wait of B+S can last up to S longer, and does not end while the validator is stalled for half of the time.
