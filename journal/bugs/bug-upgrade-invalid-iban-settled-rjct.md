# A transaction that was paid with an invalid IBAN was RJCT after an upgrade

**Found by** a model that wrote none of the code.

**Symptom.** Versions 0.1.0 and 0.2.0 paid accounts with wrong check digits. After the upgrade, the unchanged message was `RJCT`.

**Cause.** A row without valid accounts was not looked up by its `EndToEndId`. An invalid debtor had no sequences to read, which counted as having used none.

**Fix.** Such a row is withheld if version 0.2.0 paid its `EndToEndId`, or if that lookup is denied. On a network that version 0.1.0 launched, a row with an invalid or unreadable debtor is withheld.

**Tests.** `an_invalid_iban_is_not_rejected_if_version_0_2_0_paid_its_end_to_end_id` and `an_invalid_debtor_is_not_rejected_if_version_0_1_0_may_have_paid_it` in `crates/cli/tests/payment_cases`.

**Cost.** On a network that version 0.1.0 launched, an invalid debtor is `RJCT` only with `--unpaid-before-upgrade`.

**Deleted or renamed since.** `an_invalid_debtor_is_not_rejected_if_version_0_1_0_may_have_paid_it`, `an_invalid_iban_is_not_rejected_if_version_0_2_0_paid_its_end_to_end_id`, in 8dd6f8ff.
