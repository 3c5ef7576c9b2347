# A valid message whose upload stalled got 400

**Found by** a model that wrote none of the code.

**Symptom.** A hub that paused for 10 s within a body was told that its message was invalid, and so would not resend it.

**Cause.** The timeout and the transport errors of the body were classed with invalid messages.

**Fix.** Both are 503, with `Retry-After`.

**Test.** `a_stalled_upload_may_be_resent_and_every_form_of_a_probe_is_answered` in `crates/cli/tests/gateway/connections.rs`.
