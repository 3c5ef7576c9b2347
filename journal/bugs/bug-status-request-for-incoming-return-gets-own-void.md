# A status request about a settled return got the rejection of the bank's own one

**Found by** a model that wrote none of the code, testing the selection of payments.

**Symptom.** A bank had sent an invalid return, and received a valid one with the same id. Its request by that id and the payment's UETR, without agents, got `RJCT`. No release had this bug.

**Cause.** The UETR was compared only with a follow-up's original, which a `Void` lacks.

**Fix.** Such a request selects a `Void` only if it quotes the bank as the sender.

**Test.** `a_status_request_about_a_follow_up_selects_no_own_void_by_an_unconfirmed_uetr` in `crates/payments/tests/rule/messages/status_requests.rs`.

**Cost.** A request about the bank's own invalid follow-up gets `PDNG` if it quotes a UETR and no agent.
