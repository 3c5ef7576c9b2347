# Clients closed their streams to healthy validators after 8 s without result certificates

**Found by** a model that wrote none of the code.

**Symptom.** With f validators down and one survivor's execution stalled for 13 s, the healthy validators refused 314 calls of `GetCertificate`. The commit p99 rose to 3.9 s, and settlements took up to 30 s.

**Cause.** A `Submit` stream omits a certificate that another stream of the client's group has got, and the client fetches one that is 30 ms late. That fetch needed a certified state within the lease, while the stream itself needs only an executed one. The client ended the whole stream at any error of the fetch, also at a full read queue.

**Fix.** `GetCertificate` has the access rule of a submission. The client repeats a fetch that the node refuses as unavailable or exhausted, with a doubling delay and within the same 10 s.

**Test.** `payments_commit_and_revocations_apply_while_the_quorum_lacks_result_certificates` in `crates/node/tests/api/revocation.rs`, and `refused_fetch_of_a_certificate_does_not_end_the_stream` in `crates/client/tests/client/submissions.rs`.
