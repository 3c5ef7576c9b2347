# A payer's bank exhausted the payee bank's quota of failures

**Found by** a model that wrote none of the code.

**Symptom.** A bank sent instant payments and froze their payer. After 160,000 acceptances, every validator refused the other bank's own payments. Late answers, the losing answers of parallel gateways, and payments to a frozen account did the same.

**Cause.** Every rejection was a failure of its submitter, although the other bank chooses both the number of answers and their outcome. Answers also counted as the payee's volume.

**Fix.** A rejection that screening did not expect counts only as volume, which bounds it like a payment that settles. A `Reserve` pays for one answer of 256 bytes. See [the design](../cost-of-other-parties-input.md).

**Test.** `failures_that_another_bank_can_cause_use_no_quota_of_failures` in `crates/node/tests/api/quotas.rs`, and `the_payers_member_pays_for_one_answer_even_if_it_is_late` in `crates/execution/src/volume.rs`.

**Cost.** A member's quota has room for a third fewer instant payments of 512 bytes. A system whose payments fail in a way that screening does not recognize is limited only by its member's volume.
