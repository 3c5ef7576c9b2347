# One validator's denial gave an ambiguous status request a final status

**Found by** a model that wrote none of the code.

**Symptom.** By a reading of the code: a pacs.028 with only an id and an `InstdAgt` fitted an own and an incoming payment. If one validator denied the incoming one, the request got the own one's status.

**Cause.** That lookup [accepted one denial](bug-status-requests-with-instructed-agent-time-out.md), to save calls.

**Fix.** It needs a quorum like every other denial, and `Client::probe_claim` is deleted. It takes one round instead of two, since the request has already read a current height.

**Test.** None at the gateway, since no test has a lying validator there. `crates/client/tests/client/lookups.rs` tests the quorum of denials.

**Cost.** f + 1 calls for each such request, instead of one. Four messages of 1,000 such requests took 20 and 21 s on a loaded host, and 3.3 s before. By the client's limit of 1,000 further calls a second, one such message times out on 64 validators. A request that quotes an agent or a UETR needs none if it finds the own payment.
