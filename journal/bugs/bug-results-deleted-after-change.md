# Deleting the results everywhere halted a network that had made a change

Found by a model that wrote none of the code.

**Symptom.** After any change, all validators deleted `data/results`, as the manual allows. They stayed followers at certified height 0, permanently.

**Cause.** A validator votes only with the previous epoch's results, a result is stored only with its certificate, and only the ended committee could sign that. The certificates were primary data that the manual called derived.

**Fix.** They are derived (E7): the current committee signs them again, and verifiers accept results and states from the block's epoch or a later one. A receipt file has the changes up to its signers.
The primary data is the log, `accounts.csv`, the changes and the write-ahead log.

A node signs only after 3 s without a certificate, so that an ordinary handover keeps the original ones, and only once its chain is linked to the boundary, so that retired keys cannot have it endorse their blocks.
Signing under the old epoch would have needed no new rule, but fails once keys are replaced, which growth requires.

**Tests.** `results_that_every_node_has_lost_are_certified_again_by_new_keys` in `crates/cli/tests/epoch_recovery`, `a_later_committee_certifies_lost_results_but_no_commit` in `crates/types`, and the Python client's `test_epochs.py`.

**Cost.** Clients before 0.5.0 reject the receipts that were certified again. A retired quorum can forge receipts of earlier epochs too. An invalid certificate for an old block costs one verification per later epoch.
