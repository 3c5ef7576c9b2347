# After a suspension, a titled file exited with 4 in every rerun

**Found by** a model that wrote none of the code.

**Symptom.** A file with two payers was paid under a batch id, and their member was suspended. A later version with one of them failed with "cannot reserve the file's salt: id_used".

**Cause.** One payer reserved the salt for its whole member, but the customer of a suspended member can read only its own reservations.

**Fix.** Each payer reserves its own salt.

**Test.** `one_of_two_payers_finishes_a_titled_file_after_a_suspension` in `crates/cli/tests/client_epochs.rs`.

**Cost.** A read and a transaction for each payer, instead of each member.
