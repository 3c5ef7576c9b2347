# A file that 0.4.0 paid with `--ignore-title` is withheld in a rerun

**Found by** a model that wrote none of the code.

**Symptom.** Without a batch id, each paid row is a duplicate from another file. No money moves unless its id is replaced.

**Cause.** Version 0.4.0 recorded no title under that option.

**No client can report it as settled.** Version 0.4.0 signs the same details for November's and December's file if their rows and ids are equal. So after it has paid one, the ledger is the same whichever that was, and a run of December's file cannot tell a rerun from an unpaid file. Reporting `settled` would be [false](bug-ignore-title-false-settled.md) in one of the two histories.

**Fix of the attainable part.** The reason called it another file, and only advised new ids, which pay again. It names the missing title, and the rerun without the title that reports the rows as settled.

**Test.** `a_row_whose_title_was_not_recorded_names_the_rerun_that_settles_it` in `crates/cli/tests/payment_cases`. There, `a_file_that_version_0_4_0_paid_with_an_ignored_title_is_settled_in_a_rerun` is expected to fail. The two have the same input, and stand for the two histories.

**Cost.** None.

**Deleted or renamed since.** `a_file_that_version_0_4_0_paid_with_an_ignored_title_is_settled_in_a_rerun`, `a_row_whose_title_was_not_recorded_names_the_rerun_that_settles_it`, in 4c2a55dd.
