# Next month's file was reported as settled after one with empty comments

**Found by** a model that wrote none of the code, at f416cba.

**Symptom.** The files differed only in an ignored column, which was empty in the first. The second paid nothing, and exited with 0.

**Cause.** A source without a digest of ignored cells matched a source with any, so that the files of earlier versions stayed settled.

**Fix.** The sources must be equal. A digest for empty cells would not do: an earlier version records none for any cells, so next month's file would still be settled by the last one before the upgrade.

**Test.** `a_file_with_a_comment_is_not_settled_by_one_without` in `crates/cli/tests/payment_cases`. It replaces the last assertions of `an_ignored_column_tells_the_files_of_two_months_apart`, which required the bug.

**Cost.** If a version before 0.5.0 paid a file with texts in ignored columns, and without a batch id or UETRs, a rerun reports its paid rows as duplicates. The reason names the rerun without those columns, which reports them as settled.
