# A peer that was killed during a pause stayed paused

Found by a model that wrote none of the code.

**Symptom.** The page showed "nothing received for 4s" beside a silence of 16 s. After the kill, validators with a lower index kept the advice for a pause.

**Cause.** The error that ended a connection was shown as the present state. Only the higher index dials, so the lower one never got a newer error.

**Fix.** A timeout is shown without its duration. While a link is timed out, the end that does not dial opens and closes a TCP connection to the peer's control port every 2 s. A refusal moves the peer to `validators_absent`.

**Test.** In `crates/cli/tests/monitoring`: `validator_that_is_killed_during_a_pause_is_reported_as_stopped`.

**Cost.** A paused validator finds those closed connections in its backlog when it resumes.
