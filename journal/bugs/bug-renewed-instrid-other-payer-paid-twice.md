# With retention, another payer's withheld row let a resent transfer pay twice

**Found by** a model that wrote none of the code.

**Symptom.** Two payers had paid equal transfers under one `InstrId`. After the ids had lapsed, one resending was withheld, and the other payer's was then paid again.

**Cause.** All payers shared the first reservation of an `InstrId`, and only that one was checked for a lapse. The withheld row renewed it in its own payer's name.

**Fix.** [Every payer has a reservation of its own](bug-retention-instrid-other-payer-withheld.md), which no other payer renews, and which is checked for a lapse before any is made.

**Test.** `a_renewal_by_another_payer_does_not_hide_a_paid_instruction_id` in `crates/cli/tests/payment_cases`.

**Cost.** That of the linked fix.

**Deleted or renamed since.** `a_renewal_by_another_payer_does_not_hide_a_paid_instruction_id`, in 8dd6f8ff.
