# The gateway skipped a revocation list that it could not parse

**Symptom.** After a list was appended to `client-ca.pem`, the gateway logged a reload, and the revoked hub still got `ACSC`. The list was in DER, had a byte order mark, was indented, or followed a certificate without a final newline. So it was if the list revoked an issuing authority that the file also had.

**Cause.** The PEM parser skips every line outside a section that it recognizes. The verifier takes each certificate of the file as a root, and applies no list to a root.

**Fix.** The file must be text, and have as many parsed lists as headers of one. An authority that a list names is no root.

**Tests.** `a_revocation_list_that_cannot_be_parsed_is_refused` and `a_revoked_authority_in_the_file_admits_no_hub`.

**Open.** By reading, a list in PKCS#7 or bare base64 is still skipped, and an authority below a revoked one stays a root. A parser that refuses everything except certificates and lists, and roots that are only the self-signed certificates, would end both.
