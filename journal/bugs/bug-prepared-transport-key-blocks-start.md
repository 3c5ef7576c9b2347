# A prepared transport key blocked the start of a single-key validator

**Found by** a model that wrote none of the code, at 615113b.

**Symptom.** A validator that 0.1.0 or 0.2.0 launched had replaced its voting key, and prepared `transport-2.key`. After a lost disk it kept waiting for a change, although its peers ran.

**Cause.** Any transport key file was taken to mean that the voting key is no transport key. The node therefore asked for the changes only with a key that no peer knew.

**Fix.** If a validator of the known epoch has a single key, the node asks with its voting keys too.

**Test.** `prepared_transport_key_does_not_hide_the_key_of_a_single_key_validator` in `crates/node/src/identity.rs` fails without the fix.

**Cost.** On such a network, a node that asks for lost changes sends one more request per voting key and peer.
