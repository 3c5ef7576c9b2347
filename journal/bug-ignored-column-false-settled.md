# Next month's file was reported as settled if only its comments differed

**Found by** a model that wrote none of the code.

**Symptom.** February's file had January's rows and ids, and the month in the column `comment`. It exited with 0 on January's receipts.

**Cause.** Without a batch id, a file is named by the digest of its rows, which lacked the ignored columns.

**Fix.** The source of each payment also has a digest of the ignored cells, in any order. A source without one still matches, so that the files of earlier versions stay settled.

**Test.** `an_ignored_column_tells_the_files_of_two_months_apart` in `crates/cli/tests/payment_cases`.

**Cost.** Without a batch id or UETRs, an edit of an ignored cell makes the paid rows duplicates in a rerun.
