# A repeated transaction of a payer without a key made every run exit with 4

**Found by** a model that wrote none of the code, on real processes.

**Symptom.** No rerun finished. If their `InstrId`s were UUIDs, most settled rows of other payers were then `PDNG`.

**Cause.** The repetition was withheld for a refused row, and had to reserve its ids. That failed without the key, and the failure ended the reservations of all payers.

**Fix.** Without the key, a repetition keeps its ids if lookups find no version of it or of the first row. A missing key makes only the rows unknown that need it.
A row that is withheld because of a transaction on the ledger stays `unknown` until a run has its payer's key. That transaction can be [another payer's marker](bug-marker-withholds-other-payers-transfer.md).

**Tests.** `a_repeated_row_of_a_payer_without_a_key_is_not_unknown` and `an_added_id_of_a_payer_without_a_key_leaves_other_payers_rows_settled` in `crates/cli/tests/payment_cases`.

**Cost.** A run without a key looks up the added ids of all that payer's rows, instead of stopping at the first unused one.

**Deleted or renamed since.** `a_repeated_row_of_a_payer_without_a_key_is_not_unknown`, `an_added_id_of_a_payer_without_a_key_leaves_other_payers_rows_settled`, in 8dd6f8ff.
