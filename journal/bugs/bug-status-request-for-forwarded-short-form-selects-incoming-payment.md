# A status request about a forwarded `seq:` id got the status of the incoming payment

**Found by** a model that wrote none of the code.

**Symptom.** A bank forwarded a payment under its delivered `seq:` `TxId`, and that POST was lost. Its pacs.028 without agents in `OrgnlTxRef` got `ACSC`.

**Cause.** The claim of a sequence has no member, and was looked up as the bank's own. So the rule for another bank's transaction never applied.

**Fix.** A request that quotes no agent selects no payment with a sequence whose payee is the bank's settlement account.

**Open.** Once the onward payment has settled, a request that fits both readings of the id still gets `PDNG` with `NARR`. A payment without details does not show its debtor's bank, so no `InstdAgt` rules it out. A resending gets the final status.

**Test.** `a_status_request_about_a_lost_onward_payment_selects_no_incoming_sequence` in `crates/payments/tests/rule/messages/status_requests.rs`.

**Cost.** To ask about an incoming payment with a sequence, a bank must quote `CdtrAgt`.
