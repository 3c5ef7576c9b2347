# The probe of a resumed member's control link trusted any listener

**Found by** a model that worked on the code.

**Symptom.** A suspended member's control connections reached something that accepts and closes them, such as a proxy without a backend, or another node's port. `change submit` counted the member, and the network stopped if the next quorum needed that link.

**Cause.** [The probe](bug-resume-ignores-control-port.md) took a closed TCP connection for the answer of a validator, whose control port completes a handshake only with the voters of its epoch.

**Fix.** The probe is a [challenge](../../docs/network.md#connections): the listener signs a nonce, its plane and its epoch with its transport key. A validator answers on its handshake thread, within the limits on strangers' handshakes.
A suspended node evicts its oldest connection instead of refusing a new one, since idle connections could otherwise make probes fail.

A validator before 0.5.0 refuses the challenge as an unknown key, which shows its plane and epoch. `submit` accepts that answer only for a member whose status is of such a version, so it cannot tell the control ports of two such validators apart.

**Tests.** In `crates/cli/tests/change_guards/readiness.rs`: `resumed_member_behind_a_proxy_without_a_backend_does_not_count`, `resumed_member_that_dials_another_validator_does_not_count`, and, for a link that fails after the check,
`network_that_a_resumed_member_has_stopped_recovers_when_its_link_is_repaired`. Also the two tests of challenges in `crates/network/tests/mesh/handshakes.rs`, `idle_connections_do_not_make_a_probe_fail` and `unproven_listener_counts_only_for_a_validator_that_cannot_prove_its_key`.

**Cost.** One signature and one verification a second per pair with a suspended member, and one field of `GetStatus`. A validator before 0.5.0 logs the refusals, at up to one warning a second.

**Deleted or renamed since.** `unproven_listener_counts_only_for_a_validator_that_cannot_prove_its_key`, in 299586ac.
