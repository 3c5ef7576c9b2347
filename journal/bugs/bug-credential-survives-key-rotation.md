# A credential survived the rotation to a staged key

**Found by** a model that wrote none of the code.

**Symptom.** A credential that was issued while `MEMBER.key.next` existed still worked after the rotation to that key.

**Cause.** `credential issue` signed with every key that might be in force, since a rotation can end as unknown.

**Fix.** One key signs. With pending keys, the ledger says which; without an answer, `MEMBER.key` signs, so the credential may be refused but never outlives its key.

**Test.** `credential_is_signed_by_no_pending_key` in `crates/cli/tests/key_files.rs`.

**Cost.** With a pending key and no network, the command waits for its timeout. A credential that an earlier release signed with two keys stays valid until it is revoked.
