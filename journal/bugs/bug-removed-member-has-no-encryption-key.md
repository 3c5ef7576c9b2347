# A member that was removed before the upgrade could never get an encryption key

**Found by** a model that wrote none of the code.

**Symptom.** After the activation, no payment from or to its customers could have a remittance, and one such transaction refused a whole file.

**Cause.** A payload needed the keys of both members, and no change could touch a removed member.

**Fix.** Both clients encrypt such a payload to the other member alone, which needs no new rule. For payments between two such customers, protocol version 3 lets a change set the key of a removed member. The warning of `change propose` now lists suspended members without a key too.

**Test.** `only_a_removed_member_needs_no_key` in `crates/payload/tests/envelope.rs` and in Python, and `removed_member_can_get_an_encryption_key_from_version_3_on` in `crates/types/tests/vectors/rules.rs`.
