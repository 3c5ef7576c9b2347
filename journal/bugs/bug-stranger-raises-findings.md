# A stranger could make a node degraded

Found by a model that wrote none of the code.

**Symptom.** Anyone who reached the API port could raise `clients_refused` or `api_full`, and so an alert.

**Cause.** Both findings counted events that need no credential.

**Fix.** `clients_refused` counts only calls whose credential a member has signed, such as an expired or revoked one. `api_full` ignores evicted handshakes.

**Test.** In `crates/cli/tests/monitoring`: `full_api_and_refused_clients_are_reported`.

**Cost.** A member's client without any credential cannot be told from a stranger, so it appears only in the metrics and in its own error. A refused connection costs one more signature check.
