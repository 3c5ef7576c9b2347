# A node kept its old S3 key after a rotation

**Found by** a model that wrote none of the code.

**Symptom.** After the key in `credentials_file` was replaced and the old one deactivated, the node sealed nothing until a restart. Its finding said that it would continue by itself.

**Cause.** The client read the file once.

**Fix.** The client reads the file for each request. While the file is absent or invalid, as during a rewrite, it keeps the last valid key and logs one warning. The file's mode is still not checked, since that would stop existing nodes at their upgrade.

**Test.** `the_client_uses_a_rotated_key_after_a_refusal`.

**Cost.** One read of a small local file per request.
