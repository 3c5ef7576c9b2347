# A settled transaction with a repeated id was RJCT after an upgrade

**Found by** a model that wrote none of the code.

**Symptom.** Versions 0.1.0 and 0.2.0 paid two transactions that shared an id which they did not use. After the upgrade, the second was `RJCT`.

**Cause.** The steps for earlier versions skipped a row that was already marked as the duplicate of another row.

**Fix.** They take every row that would be sent or rejected, as do the steps for other members and for forgotten ids. An equal transfer with a repeated id is `ACSC` if version 0.2.0 paid it under its own `EndToEndId`.

**Tests.** `transactions_that_version_0_2_0_paid_with_one_instruction_id_stay_settled`, `a_repeated_id_is_not_rejected_if_version_0_1_0_may_have_paid_it`, `a_repeated_id_is_not_rejected_if_it_has_settled_at_another_member` and `a_repeated_id_is_not_rejected_if_its_payment_may_be_forgotten` in `crates/cli/tests/payment_cases`.

**Cost.** Such a row is `PDNG` instead of `RJCT` wherever a valid one would be withheld.

**Deleted or renamed since.** `a_repeated_id_is_not_rejected_if_it_has_settled_at_another_member`, `a_repeated_id_is_not_rejected_if_its_payment_may_be_forgotten`, `a_repeated_id_is_not_rejected_if_version_0_1_0_may_have_paid_it`, `transactions_that_version_0_2_0_paid_with_one_instruction_id_stay_settled`, in 8dd6f8ff.
