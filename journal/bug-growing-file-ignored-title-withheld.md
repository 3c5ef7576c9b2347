# The paid rows of a growing file are withheld when its title changes

**Found by** a model that wrote none of the code.

**Symptom.** A CSV file with ids has its export time in its title. Despite one `--batch-id` and `--ignore-title`, each later run reports the earlier rows as duplicates from another file. Version 0.4.0 reported them as settled. New rows are paid once.

**Cause.** [The title is a part of the source](bug-ignore-title-false-settled.md), also under a batch id.

**Open.** Ignoring the title there would report next month's file as settled if it reused the batch id and the ids. Remove the title from such a file before its first run.

**Test.** `a_growing_file_stays_settled_when_its_ignored_title_changes` in `crates/cli/tests/payment_cases` is expected to fail.
