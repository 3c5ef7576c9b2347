# A wrong payee_bic passed the check, so a file was partly paid

**Found by** a model that wrote none of the code.

**Symptom.** The ledger rejected that row after the others were paid.

**Cause.** Only the debtor agent was compared with its account's member.

**Fix.** One check covers both sides.

**Tests.** `a_wrong_payee_bic_refuses_the_file_and_a_changed_one_does_not_prevent_its_rerun` in `crates/cli/tests/payment_cases`.

**Cost.** None.
