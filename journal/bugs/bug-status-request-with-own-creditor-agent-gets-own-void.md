# A status request about an incoming payment got the rejection of the bank's own one

**Found by** a model that wrote none of the code, testing the selection of payments.

**Symptom.** A bank had sent an invalid payment, and received a valid one with the same id. Its request with itself as `CdtrAgt`, and no other agent, got `RJCT`.

**Cause.** `CdtrAgt` was ignored if the bank was the only candidate for the sender.

**Fix.** That exception is deleted.

**Test.** `a_status_request_that_names_the_bank_as_creditor_agent_selects_no_own_void` in `crates/payments/tests/rule/messages/status_requests.rs`.

**Cost.** A request about an invalid payment within one bank needs `DbtrAgt` if it has `CdtrAgt`.
