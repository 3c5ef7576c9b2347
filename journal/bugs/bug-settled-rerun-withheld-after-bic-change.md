# The rerun of a settled pacs.008 was withheld after a BIC changed

**Found by** a model that wrote none of the code.

**Symptom.** A transaction without accounts settled. Once the directory had replaced the BIC of an agent, its rerun got `PDNG`. A rejected one got `AM05` instead of its reason.

**Cause.** An unlisted agent left the payment without any transfer, so nothing could be compared.

**Fix.** The payment keeps its amount and its other account. The missing account is the holder's, if both state the same agent. As for a BIC that has moved, the ids, the date and the message must be equal too.

**Tests.** `a_settled_transaction_stays_settled_after_the_bics_of_its_agents_are_replaced` in `crates/cli/tests/payment_cases`, and `a_resending_keeps_its_reason_at_a_gateway_that_lacks_its_creditor_agent`.

**Cost.** None.
