# An outage of the object stores made the gateway reject a valid return

**Found by** a model that wrote none of the code.

**Symptom.** While the stores of a quorum were down, the return of an evicted payment got `RJCT NOOR`, and its id was voided.

**Cause.** A node answered every failed lookup outside the credential's scope with `PERMISSION_DENIED`, and the gateway took a quorum of denials for an absence.

**Fix.** A node answers `UNAVAILABLE` to a credential with `read-own` if the lookup fails, and for every other denied id too while its store is down. A denial never voids a follow-up; see the [three results of a lookup](../lookup-results.md).

**Test.** `a_node_without_its_store_denies_no_lookup_of_a_possible_credit` in `crates/cli/tests/tiering.rs`, and `no_denied_lookup_rejects_a_valid_message_or_uses_its_id` in `crates/payments/tests/rule/messages/lookups.rs`.

**Cost.** The first failed read of an outage, or a damaged record until its repair, shows a member that one id of another is used.
