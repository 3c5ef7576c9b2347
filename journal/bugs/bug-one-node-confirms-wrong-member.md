# One node's answer made `pay` sign the wrong member

**Found by** a model that wrote none of the code.

**Symptom.** A customer paid with details through another member's `submit` credential, and the preferred validator had `anonymous_access`. The payment was cancelled at its deadline, was not sent, or ended as unknown.

**Cause.** `correct_member` took one answer to a lookup for a confirmation of the assumed member. Such a node, like a faulty one, answers for any member.

**Fix.** The member comes from a proof of the account if a node serves one, and otherwise from a quorum of confirmations. Python makes no such lookup.

**Test.** `anonymous_access_does_not_confirm_the_payers_member` in `crates/cli/tests/attempts.rs`.

**Cost.** With only the scope `submit`, a payment with details makes one more read, and is `not_sent` unless the client reaches a quorum of nodes or one that serves the account.
