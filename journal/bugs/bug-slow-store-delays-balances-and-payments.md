# While the store is slow, lookups of old payments delay every member's balances and payments

**Found by** a model that wrote none of the code.

**Symptom.** With 3 s per request to the store, 40 lookups of evicted payments made `pay` take 3 to 9 s, and `balance` 5 to 8 s, also for another member.

**Cause.** All reads shared one pool of threads, and a read of an evicted record blocked its thread.

**Fix.** A read first runs without the store. If it needs the store, it runs again on the threads `api-store-N`, which have a queue of their own. The witness does the same, and a feed page that starts in an evicted block has separate permits. See [the design](../reads-that-need-the-store.md).

**Test.** `reads_that_wait_for_the_store_delay_no_other_read` in crates/api/src/state/read_pool.rs. On real processes, `lookups_that_wait_for_the_store_delay_no_balance` in crates/cli/tests/tiering_cases requires a balance and a payment to complete while the store blocks the lookups' reads.

**Cost.** A read that misses the store's cache repeats its local part. A node with a store has `2 × api_threads` more threads.
