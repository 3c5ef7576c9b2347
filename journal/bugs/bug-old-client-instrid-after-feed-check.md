# An `InstrId` that a client of 0.4.0 sent late was paid again

**Found by** a model that wrote none of the code, at f416cba.

**Symptom.** If 0.4.0 sent it after 0.5.0 had checked the payer's feed, it was paid again as a `TxId`.

**Cause.** A marker recorded that the feed had no `InstrId`, and exempted the payer's large files from [the check](bug-instrid-moved-to-txid-paid-twice.md) for good. A client of 0.4.0 does not revoke it.

**Fix.** The exemption and both of its markers are removed.

**Test.** `an_instruction_id_that_version_0_4_0_sends_after_a_large_file_is_not_paid_again` in `crates/cli/tests/payment_cases`.

**Cost.** One read for each row with a `TxId` or a `payment_id`.

**Deleted or renamed since.** `an_instruction_id_that_version_0_4_0_sends_after_a_large_file_is_not_paid_again`, in 8dd6f8ff.
