# Next month's file was reported as settled if only its comments differed

**Found by** a model that wrote none of the code.

**Symptom.** February's file had January's rows and ids, and the month in the column `comment`. It exited with 0 on January's receipts.

**Cause.** Without a batch id, a file is named by the digest of its rows, which lacked the ignored columns.

**Fix.** The source of each payment also has a digest of the ignored cells, in any order. At first a source without one still matched, so that the files of earlier versions stayed settled; that was [a bug](bug-empty-comment-false-settled.md).

**Test.** `an_ignored_column_tells_the_files_of_two_months_apart` in `crates/cli/tests/payment_cases`.

**Cost.** Without a batch id or UETRs, an edit of an ignored cell makes the paid rows duplicates in a rerun.
