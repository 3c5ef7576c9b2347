# A refused version of a settled transaction was `RJCT` in three more cases

**Found by** a model that wrote none of the code.

**Symptom.** A settled transaction was resent with its `InstrId` as the `TxId` and an invalid amount, or with a second `IntrBkSttlmAmt` or `CdtrAcct`. It was `RJCT`.

**Cause.** [The last check](bug-marked-attempt-reported-rjct.md) looked up the reservation of the `InstrId` field only. The reader kept the last of two values, so a comparison with that one counted as a proof of another payment.

**Fix.** The check looks up the reservation of every id. The reader treats an amount, an account or an agent with two different values as illegible, so all ids of the row must be unused. [One case](bug-illegible-version-with-other-end-to-end-id.md) is open.

**Tests.** `an_illegible_transaction_is_not_rejected_if_its_transaction_id_was_an_instruction_id` and `a_second_amount_account_or_agent_does_not_reject_a_settled_transaction` in `crates/cli/tests/payment_cases`.

**Cost.** An illegible row takes one more read for each `TxId`, and four for each UUID.

**Deleted or renamed since.** `a_second_amount_account_or_agent_does_not_reject_a_settled_transaction`, `an_illegible_transaction_is_not_rejected_if_its_transaction_id_was_an_instruction_id`, in 8dd6f8ff.
