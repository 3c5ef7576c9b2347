# After a stall, `pay` signed the wrong member

**Found by** a model that wrote none of the code.

**Symptom.** A customer paid with details through another member's `submit` credential while the validators were paused for 12 s. The command then waited on a healthy network until its deadline, and cancelled the sequence. With a reference, it blamed the credential or the key.

**Cause.** `correct_member` took the timeout of its lookup for a confirmation that the payer is at the credential's member.

**Fix.** The lookup has the whole timeout, and its failure is an error. With a deadline, it is repeated until then, as are the reads of the payer, the payee and the directory. Python makes no such lookup.

**Test.** `timeout_does_not_confirm_the_payers_member` in `crates/cli/tests/attempts.rs`.

**Cost.** With only the scope `submit`, a payment with details is `not_sent` if no node answers that lookup.
