# A stolen credential kept its member from revoking it

**Found by** a model that wrote none of the code.

**Symptom.** A thief filled `max_api_connections` with one copy of the certificate per connection. The member's other credentials got no connection, so `credential revoke` failed.

**Cause.** Each copy counted as a credential with one connection, and none held enough to lose one.

**Fix.** All certificates of a grant have one id ([credential-quota-copies](bug-credential-quota-copies.md)), so the stolen credential holds the most and loses first.

**Test.** `all_certificates_of_one_grant_share_its_id_and_quota` in `crates/api/src/access.rs`.

**Cost.** None.
