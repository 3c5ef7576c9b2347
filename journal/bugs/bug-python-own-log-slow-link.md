# Python's own settlements did not advance on a slow link with f validators down

**Found by** a model that wrote none of the code. Its script was lost, so the test is a reconstruction.

**Symptom.** With f validators down, `follow_own_settlements` never read a block of 600 kB over a link of 1 Mbit/s.

**Cause.** A read did not ask a validator again after its first timeout, since f + 1 others remain. That is false for a stream that must avoid the validators of the other streams.
Its only candidate timed out once, and never got the doubled timeout.

**Fix.** Such a validator is skipped only while f + 1 other candidates remain. The Rust reader ranks its candidates and skips none.

**Test.** `test_own_settlements_advance_on_a_slow_link_while_a_validator_is_down`. With those figures and one of three validators killed, the old client read nothing in 125 s; the new one and `vatrena log` each took 18 s.

**Cost.** The later streams of a quorum may ask a silent validator again within one timeout.
