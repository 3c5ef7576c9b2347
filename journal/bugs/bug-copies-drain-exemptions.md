# Another member could drain a member's exemptions, and overload refused revocations

**Found by** a model that wrote none of the code, by reading.

**Symptom.** On a full disk, 20 copies of a member's signed approval, from another member's credential, made the validator refuse that member's next approval. Under overload, a revocation or a freeze was refused once four credentials of its member were active.

**Cause.** Each copy was charged to the signer's allowance until the first had executed. The admission windows had no exemption at all.

**Fix.** A transaction is exempt once a minute. The same mechanism admits ten revocations, and ten other such transactions, a second beyond the windows and the ingress queue. Those need the administrative key of the credential's own member, and a valid signature. The first fix took a transaction that is screened twice for its own copy, which an independent model found; its ticket now keeps the exemption.

**Test.** `copies_of_an_exempt_transaction_leave_the_allowance_to_its_member` and `a_freeze_that_is_screened_twice_is_no_copy_of_itself` in `crates/node/tests/api/quotas.rs`, and `a_member_revokes_and_freezes_while_its_credentials_fill_the_windows` in `crates/api/src/state/admission.rs`.

**Cost.** If a validator loses the first copy, the client needs another validator for a minute.
