# Polling the validators' health deadlocked the Rust client

**Found by** a model that wrote none of the code.

**Symptom.** A group that learned of a change while another thread called `get_validator_health` stopped for good. In the review of this, `timeout: Duration::MAX` and `get_status` of an index outside the committee were found to panic.

**Cause.** The two threads took the locks of the endpoints and of the policy in opposite orders.

**Fix.** The two are never held together; a separate lock orders the changes. The timeout is capped at ten years, and the index is checked.

**Tests.** `group_follows_a_change_while_its_health_is_polled`, `extreme_arguments_cause_no_panic`.

**Cost.** A group learns the network's latency anew in each epoch.
