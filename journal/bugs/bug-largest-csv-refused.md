# A CSV file within the stated limits was refused

**Found by** a model that tested the manual's limits.

**Symptom.** A file of 255 MiB with 1,000,000 rows was refused at line 843,078, because its rows "need more than 671088640 bytes of memory".

**Cause.** The limit on parsed rows, 640 MiB, was below what the largest file needs: about 550 bytes for each row, and its text.

**Fix.** It is 832 MiB. It still refuses markup that expands further, and the page on payment files now lists it.

**Test.** `memory_limit_admits_a_csv_file_of_the_largest_size_and_row_count` in `crates/payment-file/src/row.rs`.

**Cost.** In one run each, that file took 1,130 MiB at its peak, and a pacs.008 of 256 MiB with 597,849 transactions 870 MiB. All their rows settled.

**Open.** A model that wrote none of the code found that columns which are forwarded as attributes still exceed the limit. With `description,purpose,invoice`, a file of 50 MiB was refused at line 851,970. `memory_limit_admits_the_largest_row_count_with_forwarded_columns` is the expected failure.
