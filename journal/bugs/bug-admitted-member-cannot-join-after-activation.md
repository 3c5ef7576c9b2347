# A member that was admitted before the activation could not join after it

**Found by** a model that wrote none of the code.

**Symptom.** `member join` said that the genesis file does not list the member with the keys of its descriptor.

**Cause.** The command required the descriptor's encryption key once version 1 had ended. But an admission under version 1 cannot set that key, and a later change can set another.

**Fix.** It accepts any key that is in the member's keyring, and no key on a network that began under version 1. It still refuses a foreign key, which would disclose the member's payloads.

**Test.** `member_joins_with_any_own_encryption_key_or_none_after_an_activation` in `crates/cli/tests/epochs/upgrades.rs`.
