# The gateway's `/ready` failed common probes

**Found by** a model that wrote none of the code.

**Symptom.** `OPTIONS /ready`, HAProxy's default check, got 404. Most requests whose sender closed its side got no answer.

**Cause.** The node's operator port had been fixed for both, and the gateway's had not.

**Fix.** It accepts `OPTIONS`, and half-closed connections on the operator's port.

**Test.** `a_stalled_upload_may_be_resent_and_every_form_of_a_probe_is_answered` in `crates/cli/tests/gateway/connections.rs`.
