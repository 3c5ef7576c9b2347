# A file with an invalid row settled the rows of the next one

**Found by** a model that wrote none of the code.

**Symptom.** One row of an undated file had an earlier outcome and had become invalid. The others were paid, withheld in the unchanged rerun, and `settled` in next month's file, which moved nothing.

**Cause.** Such a file is bound only after its lookups. Its rows kept the source that was derived from no holder, which is the same for every file.

**Fix.** The rows get their source again after the binding. Until then it is a text that no stored transaction has.

**Tests.** `a_file_with_a_row_that_has_become_invalid_has_its_own_source` in `crates/cli/tests/payment_cases`.

**Cost.** Rows that 0.6.0 paid under the shared source stay withheld in a rerun.
