# The paid rows of a growing file are withheld when its title changes

**Found by** a model that wrote none of the code.

**Symptom.** A CSV file with ids had its export time in its title. Despite one `--batch-id` and `--ignore-title`, each later run reported the earlier rows as duplicates from another file. New rows were paid once.

**Cause.** [The title is a part of the source](bug-ignore-title-false-settled.md), and was compared also under a batch id.

**Fix.** With both options, rows with ids or sequences are compared without the title. The sender has then stated that it is the same file, and that its title has no bearing. Either option alone still tells two titles apart, as does a batch id for rows without ids.

**Test.** `a_growing_file_stays_settled_when_its_ignored_title_changes` in `crates/cli/tests/payment_cases`.

**Cost.** Next month's file with last month's batch id, ids and rows is reported as settled under `--ignore-title`, as it is without a title.
