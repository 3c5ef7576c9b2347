# A follower's proof failed above a round trip of about 5 s, whatever the age limit

It broke A6. It is **open** for a round trip of 10 s or more.

**Found by** a model that wrote none of the code, as a regression of 616ec9e3.

**Symptom.** At `delta_ms` = 500 (an age limit of 23 s) and a round trip of 5.2 s, a follower with blocks at most 8.5 s old refused every read.

**Cause.** A proof needs two round trips, and all attempts were abandoned when the first expired after `REQUEST_TIMEOUT` (10 s).

**Fix.** A follower's own proof continues after an expiry, until the age limit. Quotas, the timeout of a client's call, and the age that a proof establishes are unchanged.

**Test.** `follower_is_current_while_a_proof_exceeds_the_request_timeout` in `crates/cli/tests/change_guards/timing.rs`.

**Cost.** A proof that fails while blocks arrive makes a few more attempts.

**Open.** Each attempt still expires after 10 s, so none succeeds over a longer round trip. That matters only for an age limit above 20 s. A longer timeout would let peers hold quota slots longer, and was not tried.
The expected failure is `follower_is_current_while_a_round_trip_exceeds_the_request_timeout`.

**Closed** in 0.6.0 by [the head proof](../freshness-lease.md).

**Deleted or renamed since.** `follower_is_current_while_a_proof_exceeds_the_request_timeout`, in 990426f5.
