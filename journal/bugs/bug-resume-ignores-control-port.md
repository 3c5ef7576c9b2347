# A change counted a resumed member that had no control link

**Found by** a model that wrote none of the code.

**Symptom.** A suspended member could not reach a validator's control port, or only with a delay above Δ. A change that resumed it and suspended another was accepted, and stopped the network until the link was repaired.

**Cause.** A suspended node has no control plane, and reported no defect for it. No node reported a link to a suspended member, so two resumed members were not checked against each other on either plane.

**Fix.** Every member's node reports its bulk link and clock offset to each suspended member. A suspended node listens on `control_listen`. For each pair with a suspended member, the one that would dial
connects and times a round trip. A failed or missing probe, or a port that cannot be bound, counts as no control link. The probes run on a timer, so a client cannot cause one.
`submit` ignores failed probes of a suspended node before 0.5.0, which does not listen.

**Tests.** The tests with `resumed_member` in their names in `crates/cli/tests/change_guards/readiness.rs`.

**Cost.** One TCP connection a second per pair with a suspended member. `submit` may refuse for up to a second after a node has started. [A later fix](bug-resume-trusts-any-control-listener.md) authenticates the listener.
