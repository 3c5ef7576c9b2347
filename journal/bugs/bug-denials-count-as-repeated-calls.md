# Status requests timed out while they collected denials

**Found by** a model that timed the gateway.

**Symptom.** On 7 validators, four pacs.028 messages with 1,000 ids and an `InstdAgt` took 30 to 33 s, or got 503.

**Cause.** The q - 1 further calls for a denial counted toward the client's limit on repeated calls. After each wait for that limit, the client asked nodes that had already denied.

**Fix.** Up to q calls, two for each denial so far, are outside the limit. Nodes that have denied are asked last.

**Test.** `the_calls_for_a_quorum_of_denials_are_not_limited_like_repeated_calls` in `crates/client/tests/client/lookups.rs`.

**Cost.** One false denial adds one call that the limit does not count.
