# Refusals for the quota of failures raised no finding

**Found by** a model that wrote none of the code.

**Symptom.** A node that refused payments as `EXPECTED_REJECTION` stayed `healthy`, although `clients_refused` is documented for refusals "for overload or quota". That breaks O12.

**Cause.** The finding counted only the cause `OVERLOADED`. These refusals got a cause of their own later.

**Fix.** The API counts those that an exhausted quota causes, and the finding includes them. The two other reasons for `EXPECTED_REJECTION` concern a single transaction, need no credential on an anonymous node, and stay out.
`clients_refused` is `degraded`: it changes neither the fault count, nor `/ready`, nor the readiness for a change.

**Test.** `refusals_for_the_quota_of_failures_are_reported` in `crates/cli/tests/monitoring/host.rs`.

**Cost.** A member's client can raise the finding with failing payments, as it can with any other quota.
