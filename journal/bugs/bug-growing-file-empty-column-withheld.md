# A growing file reported its paid rows as duplicates once an empty column gained a value

**Found by** a model that wrote none of the code.

**Symptom.** A file with the empty column `Vendor ID` was paid under a batch id. With a row that filled it, and `--ignore-column`, every rerun exited with 3. Files with an empty `VAT` or `Payment Type` were refused.

**Cause.** The heading was a part of the title only while its column was not ignored, and the list of column names was short.

**Fix.** Under a batch id, a payment or a reservation also matches if its title has any subset of the ignored headings as notes. The list has more names.

**Test.** `a_growing_file_stays_settled_when_its_empty_columns_gain_values` and `a_batch_stays_settled_when_its_empty_column_gains_a_value` in `crates/cli/tests/payment_cases/titles.rs`; `an_empty_column_with_a_common_name_is_no_title` in `crates/payment-file/tests/csv.rs`.

**Cost.** A read for each payer of such a file. The subsets cover the first eight ignored headings that are valid notes. An empty column with an unlisted name may still need `--ignore-column`.
