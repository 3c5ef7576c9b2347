# A thief of an issuer's first key blocked every approved transaction

**Found by** a model that wrote none of the code, in a review of access control.

**Symptom.** After 16 forged approvals in a block, an approved issue or rotation was `member_limit`. The forgeries also counted toward the issuer's quota.

**Cause.** Only the executor knew the second key, so it verified a bounded number of approvals, valid or not.

**Fix.** From protocol version 3 on, an approval [names its key](../limits-that-others-can-exhaust.md), and the `verify` threads check it. An unapproved transaction counts only for its submitter.

**Tests.** `forged_approvals_do_not_exhaust_the_limit_of_a_block` and `approval_that_names_a_key_needs_that_signature_and_version_3` in `crates/ledger/tests/ledger/second_key.rs`, and `forged_approvals_are_not_the_volume_of_their_issuer` in `crates/execution/src/volume.rs`.

**Open.** The thief can still consume a sequence or a reference that it knows: `forged_approval_does_not_consume_the_sequence_of_a_valid_one`.

**Cost.** Each such approval takes one signature check outside a batch, and 65 more bytes.
