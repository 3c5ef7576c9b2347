# After a lost keyring, the gateway did not start

**Found by** a model that wrote none of the code.

**Symptom.** A member replaced its lost keyring by a change, and issued a new credential. Its gateway exited at every start, for lack of the current decryption key.

**Cause.** The gateway compared its keys with the genesis file before it had followed any change. After an ordinary rotation the keyring still has the old key, which hid that.

**Fix.** If the check fails, the gateway reads the head, which follows the changes, and checks again.

**Test.** `a_gateway_starts_with_the_keyring_that_has_replaced_a_lost_one` in `crates/cli/tests/gateway/main.rs`.
