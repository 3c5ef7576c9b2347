# With another member's credential, an expired deadline stayed unknown

**Found by** a model that wrote none of the code.

**Symptom.** `pay --deadline` exited with 4 at every repetition, although the payer had its current key.

**Cause.** Nodes proved an absence only for the credential's own member, or for an inactive one.

**Fix.** A `submit` credential of any member gets the absence of a claim of a transaction that is signed with its payer's current key, if the claim is that payer's sequence or an id of its member. Submitting that transaction reveals as much.

**Tests.** `other_members_credential_keeps_one_range_and_proves_an_expiry`.

**Cost.** A submission's lookup carries the transaction unless the credential has `read-all`.
