# The probe of a resumed member's control link trusts any listener (open)

**Found by** a model that worked on the code.

**Symptom.** A suspended member's control connections reach something that accepts and closes them, such as a proxy without a backend, or another node's port. `change submit` counts the member, and the network stops if the next quorum needs that link.

**Cause.** [The probe](bug-resume-ignores-control-port.md) is plain TCP. A validator's control port completes a handshake only with the voters of its epoch, so an authenticated probe needs a new kind of connection.

**Recovery.** Repair the link, and restart the node if its address was wrong. Payments then settle without another change.

**Test.** `resumed_member_behind_a_proxy_without_a_backend_does_not_count` in `crates/cli/tests/change_guards/readiness.rs` is expected to fail. It runs the recovery before its last assertion.
