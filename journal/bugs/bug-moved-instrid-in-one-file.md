# `--dry-run` misses an `InstrId` that moves within one file

**Found by** a model that wrote none of the code.

**Symptom.** One file had two equal transfers, and the `TxId` of one was the `InstrId` of the other. The dry run exited with 0, and the run with 3. If that held both ways, each row was withheld in favor of the other. No money moved wrongly.

**Cause.** `withhold_moved_ids` consulted only the ledger, where a dry run has reserved nothing. It also took a holder that it withheld for one that was about to be paid.

**Fix.** The rows of a file are first compared with each other, and one row of each linked group stays. The others reserve their `InstrId`s in its name. A row is sent only if the reservations of both its `InstrId` and its `TxId` name it, so concurrent runs in different orders pay at most one, and may pay none.

**Tests.** `a_dry_run_reports_an_instruction_id_that_moves_within_its_file`, and `swapped_ids.rs`, in `crates/cli/tests/payment_cases`.

**Cost.** One hash and about 100 bytes of memory for each `InstrId` that is not its row's `TxId`, and the lookups of linked rows.

**Deleted or renamed since.** `a_dry_run_reports_an_instruction_id_that_moves_within_its_file`, in 8dd6f8ff.
