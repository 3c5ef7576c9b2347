# A frozen account exhausted its member's quota

**Found by** a model that wrote none of the code.

**Symptom.** A frozen account sent `Void`s of 65 kB through another member's credential. Its bank's other customers were refused for `member_quota_mib_s`.

**Cause.** A frozen account may end a payment, so screening expected its `Void` to succeed. Execution counted every authorized transaction as volume of the signer's member.

**Fix.** What a frozen account signs is an expected failure of its submitter, is never refunded, and is not its member's volume. The executor tells the API which signers it has left uncounted, so a brief freeze makes nothing free.

**Test.** `a_frozen_account_uses_the_quota_of_its_submitter_and_not_of_its_member` in `crates/node/tests/api/quotas.rs`, and `a_void_that_a_brief_freeze_leaves_uncounted_is_reported` in `crates/execution/src/volume.rs`.

**Cost.** The `Void`s of a frozen payer are refused beyond half of the credential's burst of failures. A frozen account can still use ids and decline its open reservations, which the manual now states.
