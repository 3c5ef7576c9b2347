# A batch paid with `--ignore-title` was refused once its empty column was ignored

**Found by** a model that wrote none of the code.

**Symptom.** The rerun with `--ignore-column Region` reported that the batch id was used for another file.

**Cause.** The earlier titles included only headings that pass the title check, although `--ignore-title` records any heading.

**Fix.** With `--ignore-title`, they include any heading.

**Test.** `a_batch_with_an_ignored_title_stays_settled_when_its_empty_column_is_ignored` in `crates/cli/tests/payment_cases/titles.rs`.

**Cost.** With that option, more headings count toward the limit of eight.

**Deleted or renamed since.** `a_batch_with_an_ignored_title_stays_settled_when_its_empty_column_is_ignored`, in 4c2a55dd.
