# A cancelled read put a connection's receipts into the class of reads

**Found by** a model that read the code.

**Symptom.** Receipts were paced as reads until the connection had written as many bytes as the cancelled answer had.

**Cause.** `ReadBacklog` counted an answer until it was written, but HTTP/2 discards that of a cancelled call.

**Fix.** After each flush, the backlog is at most the size of the answers that HTTP/2 still holds.

**Test.** `discarded_answer_does_not_keep_payments_in_the_class_of_reads`.

**Cost.** None.
