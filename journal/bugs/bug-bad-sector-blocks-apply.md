# One bad sector stops `recovery apply` halfway, and then every start

**Found by** a model that wrote none of the code.

**Symptom.** With an unreadable page in the write-ahead log, `apply` failed after it had stored the decision, and so did each repetition and each start.

**Cause.** The backup of a replaced file failed on `EIO`.

**Fix.** The backup has zeros for each unreadable page.

**Test.** `bad_sector_of_a_replaced_file_does_not_stop_the_application` in crates/node/tests/recovery/main.rs.

**Cost.** None.
