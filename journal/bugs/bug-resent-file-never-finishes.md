# A file with many duplicates never reached its new rows

**Found by** a model that wrote none of the code.

**Symptom.** Each run stopped with "5012 reads of this process are queued".

**Cause.** Up to 8,192 sending tasks each made lookups, and the client queues 4,096.

**Fix.** Sending looks up only the original of an added id, at most 128 at a time. The other lookups follow afterwards, with the same bound.

**Tests.** `a_file_with_more_duplicates_than_the_read_queue_holds_reaches_its_new_rows` in `crates/cli/tests/payment_cases`.

**Cost.** None.

**Deleted or renamed since.** `a_file_with_more_duplicates_than_the_read_queue_holds_reaches_its_new_rows`, in 4c2a55dd.
