# `--dry-run` misses an `InstrId` that moves within one file

**Found by** a model that wrote none of the code.

**Symptom.** One file has two equal transfers, and the `TxId` of one is the `InstrId` of the other. The dry run exits with 0, and the run with 3. If that holds both ways, each row is withheld in favor of the other. No money moves wrongly.

**Cause.** `withhold_moved_ids` consults only the ledger, where a dry run has reserved nothing. It also takes a holder that it withholds for one that is about to be paid.

**Open.** A fix must compare the rows of a file with each other.

**Test.** `a_dry_run_reports_an_instruction_id_that_moves_within_its_file` in `crates/cli/tests/payment_cases` is expected to fail. So is `one_of_two_equal_rows_with_swapped_ids_is_paid`.
