# An overloaded gateway let most instant payments time out

**Found by** a model that timed the gateway.

**Symptom.** At about twice its capacity, a gateway settled a quarter of that capacity. Most payments got `AB05`, after up to 36 s.

**Cause.** Only memory limited the payments in progress. Their backlog delayed the feed beyond the timeout, and late answers added lookups.

**Fix.** While the feed is a tenth of the timeout behind the gateway's receipts, it [admits 500 instant payments a second](../speed-of-gateways-and-files.md).

**Test.** `instant_payments_are_limited_only_while_the_feed_is_behind` in `crates/gateway/src/admission.rs` tests the rule. Only the benchmark shows the overload.

**Cost.** A feed that a faulty node delays also limits instant payments, until the gateway has moved to another node.
