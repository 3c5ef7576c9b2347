# A payee's member could read a later payment under a reused id

**Found by** a model that wrote none of the code.

**Symptom.** On a network that forgets ids, a member passed a credit from its feed as `transaction` of `GetSettlement`. It got the payer's later payment with that reference, to another member. `Submit` used the same check.

**Cause.** `can_learn_conflict` took any transaction with the payer's signature for proof of the payer's key, although the payee's member holds each settled one.

**Fix.** The signature authorizes only a receipt that conflicts with the transaction's business date. A settled transaction has no such conflict, since the ledger executes a reuse only beyond that range. `Submit` answers `date_out_of_range` instead: `id_used` would reject a payment that may have settled.

**Test.** `old_credit_does_not_disclose_a_later_payment_with_its_reference` in `crates/cli/tests/credentials.rs`.

**Cost.** A submitter that repeats a lapsed payment after a reuse of its id gets a denial. The holder of an old credit can still tell that the id is used again, which the proof of an id's newest use requires.
The expected failure is `old_credit_does_not_disclose_that_its_reference_is_reused`: the lookup is denied only after the reuse.
