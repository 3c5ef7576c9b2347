# Header sync discarded every answer on a narrow link

**Found by** a model, in the simulator, after a change of timing made one seed of a catch-up take 10.9 s.

**Symptom.** On links of 200 kB/s, a validator fetched the same chunk of headers up to seven times.

**Cause.** A range request expired after 1 s, or twice the time of the source's last answer. The first answers came from the burst of the serving budget, and the later ones took 1.3 s or more. Those were discarded as unsolicited, and the repeated requests lengthened the sources' queues.

**Fix.** The answer to a source's last expired request is accepted. The mean catch-up of 20 seeds fell from 7.3 to 5.9 s, and the longest from 10.9 to 7.1 s.

**Test.** `answer_to_an_expired_request_is_accepted_once` in `crates/replica/src/header_sync/tests/catch_up.rs`, and `suspended_validator_catches_up_within_the_recovery_timeout_on_narrow_links`.
