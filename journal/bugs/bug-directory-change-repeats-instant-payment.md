# A change of the directory delivered an instant payment twice

**Found by** a model that wrote none of the code.

**Symptom.** After the `InstgAgt` of a payment had become another member's id, its resolution yielded a second pacs.008, and later readers got settled payments without their customers.

**Cause.** A stored document was judged by the directory of the read. At a resolution, a failure of that check counted as proof that no pacs.008 had been delivered.

**Fix.** The check uses no directory: the ledger's agents replace the document's. A resolution yields only a pacs.002.

**Test.** `a_change_of_the_directory_neither_repeats_nor_alters_a_message` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** An undelivered instant payment that a command accepts reaches the hub only as a pacs.002.
