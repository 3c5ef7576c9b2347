# With retention, a lapsed `InstrId` withholds another payer

**Found by** a model that wrote none of the code.

**Symptom.** Two payers of one bank sent the same amount to the same payee under one `InstrId`, a week apart. The second was withheld, although its other ids were new. No money moved wrongly.

**Cause.** A lapsed reservation of an `InstrId` withheld every payer.

**Fix.** It withholds only its own payer. That alone would pay twice: the second payer's new reservation hides the first one's from lookups. So on a network that forgets ids, every payer also reserves the successor that is derived from its name. A lapsed reservation of version 0.4.0 has no such successor, and still withholds every payer.

**Tests.** `a_lapsed_instruction_id_does_not_withhold_another_payer` and `another_payer_does_not_hide_a_lapsed_instruction_id_from_a_resending` in `crates/cli/tests/payment_cases`.

**Cost.** With retention, one more transaction and one more read for each `InstrId`, and one more read for each other reference.

**Deleted or renamed since.** `a_lapsed_instruction_id_does_not_withhold_another_payer`, `another_payer_does_not_hide_a_lapsed_instruction_id_from_a_resending`, in 8dd6f8ff.
