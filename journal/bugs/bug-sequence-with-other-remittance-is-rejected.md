# A settled sequence with another remittance was rejected

**Found by** a model that wrote none of the code.

**Symptom.** The retry of a settled payment with a new time in its remittance got `sequence_used`, which invites a second payment. Under a reference it was withheld.

**Cause.** For sequences, `pay` and Python took two different remittances for two payments.

**Fix.** That inference is deleted: an equal, settled transfer is withheld under every key.

**Tests.** `a_repetition_with_another_remittance_is_not_rejected_under_any_key` in `crates/cli/tests/payment_cases`, and `test_settled_sequence_with_other_details_is_unknown`.

**Cost.** A person must compare two such payments.
