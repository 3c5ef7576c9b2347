# The header notes `Ref 11` and `Ref 12` did not distinguish two files

**Found by** a model that wrote none of the code.

**Symptom.** The second file exited with 0 and moved nothing.

**Cause.** Up to two digits after any common column name were read as the index of a column.

**Fix.** They are an index only after a word such as `Address` or `Column`. Any other numbered heading is a part of the title.

**Test.** `the_number_of_a_label_in_the_header_row_is_part_of_the_title` in `crates/payment-file/tests/csv.rs`.

**Cost.** A file with an empty column `Ref 1` that an earlier version paid must be rerun without that heading, like [any with a note](bug-header-row-note-ignored.md).
