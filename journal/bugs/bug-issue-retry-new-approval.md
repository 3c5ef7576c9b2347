# Repeating `issue` with a new approval reported a rejection

**Found by** a model that wrote none of the code.

**Symptom.** The money was issued, the reply was lost, and the repetition exited with 3, `sequence_used`.

**Cause.** The approval travels as the remittance, which the clients compared. A repeated `set-second-key` also checked its approval against the key that it had just installed.

**Fix.** The commands and both libraries compare instructions without their approvals. A command whose sequence is consumed does not check its approval. Python also ignores the details that a repetition with a sequence omits, as `pay` does.

**Tests.** `repetition_reports_the_first_outcome_whatever_its_approval`, and `test_repetition_may_omit_details_and_renew_its_approval`.

**Cost.** None.
