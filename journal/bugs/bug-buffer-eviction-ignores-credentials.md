# One credential that filled the API's buffers closed the connections of its member's other credentials

**Found by** a model that wrote none of the code.

**Symptom.** With `api_buffer_mib = 4`, one credential held many connections with an unfinished request each. The node closed the only `Submit` stream of another credential of that member, which held under 1% of the buffers, 5 times of 5.

**Cause.** The eviction took a member's largest connection to belong to its credential with the highest charges.

**Fix.** It selects the member, then the credential, then the connection with the highest charges. For unauthenticated connections, the source address takes the role of the credential.

**Test.** `eviction_selects_the_member_and_then_the_credential_that_holds_the_most` in `crates/api/src/buffers.rs`.

**Cost.** A second sort of the connections per round of evictions.
