# Status requests with an `InstdAgt` timed out

**Found by** a model that wrote none of the code.

**Symptom.** A pacs.028 about 1,000 own payments took 8 s if it had an `InstdAgt` and no `DbtrAgt`. Four at once all got 503.

**Cause.** The gateway also looked each id up at the other bank. That is denied, and a denial takes a quorum, twice. A client makes at most 1,000 such further calls a second.

**Fix.** If the request quotes a UUID or an agent, the bank's own payment ends the search. Otherwise the other bank's payment can only turn the answer into `PDNG`, so one node's denial suffices. A node that denies falsely gets the status of the bank's own payment reported, which is the documented meaning of such a request.

Omitting that lookup would be faster still. But a creditor's hub that quotes only `InstdAgt` would then get the status of its own payment with the same id.

**Test.** `a_status_request_that_shows_its_direction_needs_no_lookup_at_the_other_bank` in `crates/payments/tests/rule/messages/selection.rs`. That lookup [needs a quorum again](bug-false-denial-resolves-ambiguous-request.md), in one round.

**Cost.** A request that quotes an agent and an `InstdAgt` still needs the quorum if the bank's own payment is absent or a `Void`.
