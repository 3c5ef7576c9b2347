# With retention, a lapsed `InstrId` withholds another payer

**Found by** a model that wrote none of the code.

**Symptom.** Two payers of one bank send the same amount to the same payee under one `InstrId`, a week apart. The second is withheld, although its other ids are new. No money moves wrongly.

**Cause.** A lapsed reservation of an `InstrId` withholds every payer.

**Still open.** Comparing the payer is not enough: the second payer's new reservation would hide the first one's from lookups, and a resending by the first would be paid again. Each payer needs a reservation of its own.

**Tests.** The expected failure `a_lapsed_instruction_id_does_not_withhold_another_payer` in `crates/cli/tests/payment_cases`.
