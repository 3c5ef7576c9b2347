# Validators' own calls were reported as refused clients

Found by a model that wrote none of the code.

**Symptom.** In an outage of a network without clients, the page also showed `clients_refused`.

**Cause.** The validators' `GetChanges` calls were refused in epoch 0, and every refusal counted as a client's.

**Fix.** The calls are answered ([bug-lost-changes-file.md](bug-lost-changes-file.md)). The finding counts only credentials that a member's administrative key has signed ([bug-stranger-raises-findings.md](bug-stranger-raises-findings.md)).

**Test.** In `crates/cli/tests/monitoring`: `calls_of_validators_in_an_outage_are_no_refused_clients`.

**Cost.** None.
