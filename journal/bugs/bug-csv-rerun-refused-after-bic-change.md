# A paid CSV file could not be rerun after a change of a BIC

**Found by** a model that wrote none of the code.

**Symptom.** The old and the corrected file were both refused, so only a new batch id remained, which paid again. Another time zone or a missing key did the same.

**Cause.** Any refusal failed the file before an outcome was looked up, and a row's identity depended on the directory.

**Fix.** A row keeps the agents that it states. The file goes on if each refused row has an outcome. A row of a reserved batch with an outdated BIC is sent, since only the ledger's rejection is final enough to send it in another batch.

**Tests.** `a_wrong_payee_bic_refuses_the_file_and_a_changed_one_does_not_prevent_its_rerun` in `crates/cli/tests/payment_cases`.

**Cost.** A refused file costs up to 128 lookups.
