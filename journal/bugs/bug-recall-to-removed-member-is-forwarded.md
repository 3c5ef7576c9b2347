# A recall to a removed member got `ACTC`

**Found by** a model that wrote none of the code.

**Symptom.** The gateway reported that the recall would reach a bank whose credentials no node accepts.

**Cause.** The ledger checks no status of a recall's receiver, and neither did the gateway.

**Fix.** The gateway rejects it with `AC06`. The resending of an earlier recall keeps its status.

**Test.** `a_recall_to_a_removed_member_is_rejected` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** None.
