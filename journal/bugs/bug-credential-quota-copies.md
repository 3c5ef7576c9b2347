# A copy of a certificate had new quotas

**Found by** a model that wrote none of the code.

**Symptom.** The holder of a credential signed its certificate again with the credential's own key. Each copy had its own quotas, so one credential used all of its member's, and the member's other systems were refused.

**Cause.** A node identified a credential by the hash of its certificate. The member signs only the grant and the key.

**Fix.** Quotas, bytes in flight, and the id that orders reads, connections, log streams and the link belong to the member and the serial. Validity and scope stay with the certificate, so a copy that omits a signature cannot end the original's connections. A certificate is forgotten with its last connection, so copies retain no memory.

**Test.** `all_certificates_of_one_grant_share_its_id_and_quota` in `crates/api/src/access.rs`.

**Cost.** A credential without a connection has its signature verified again when it reconnects.
