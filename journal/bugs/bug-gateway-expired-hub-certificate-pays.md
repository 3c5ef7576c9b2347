# The gateway paid for an expired hub certificate

**Found by** a model that wrote none of the code.

**Symptom.** Payments on new connections got `ACSC` from 3 to 11 s after the certificate's expiry. So did a payment on a connection that was opened before it.

**Cause.** The certificate was verified only in a full handshake. `rustls` resumes sessions by default, and each resumed connection got a new ticket.

**Fix.** The gateway resumes no session. It verifies the connection's chain again for the first request of each second, with the handshake's verifier, which covers intermediate certificates too. If that fails, it answers 403 and closes the connection after its other requests, so that a hub's pool connects again with the renewed certificate.

**Test.** `an_expired_certificate_pays_nothing_on_an_open_or_a_resumed_connection` in `crates/cli/tests/gateway/connections.rs`.

**Cost.** Each new connection takes a full handshake, and each busy one a signature check per second.
