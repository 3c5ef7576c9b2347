# The header notes `Supplier payment` and `Employee payment` did not distinguish two files

**Found by** a model that wrote none of the code.

**Symptom.** The second file exited with 0 and moved nothing. So did `Line 12` after `Line 11`.

**Cause.** Any combination of the words of common column names counted as a column name.

**Fix.** The whole heading must be a listed name.

**Test.** `a_combination_of_column_names_in_the_header_row_is_part_of_the_title` in `crates/payment-file/tests/csv.rs`.

**Cost.** A file with an empty column of an unlisted name that an earlier version paid must be rerun without that heading, like [any with a note](bug-header-row-note-ignored.md).
