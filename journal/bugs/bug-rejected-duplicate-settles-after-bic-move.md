# A duplicate got `RJCT AM05`, and its resending `ACSC`

**Found by** a model that wrote none of the code.

**Symptom.** The duplicate differed from the first payment only in `CdtrAgt`, and that BIC then moved to the first payment's creditor bank. No money moved.

**Cause.** The rejection relied on the payee, which today's directory derives from the agent.

**Fix.** A duplicate is withheld if it would be the first payment under another directory. Any other difference still rejects it. Withholding the resending instead would also withhold each payment that is resent under a new BIC of its creditor bank.

**Test.** `a_rejected_duplicate_stays_rejected_after_a_move_of_its_creditor_agent` in `crates/payments/tests/rule/messages`. The seeded search no longer exempts this change.

**Cost.** Such a duplicate gets `PDNG AM05`, and a person must compare the two.
