# While the stores are slow, one node that fetches the old log stops the live followers

**Found by** a model that wrote none of the code.

**Symptom.** With 1 s per request to its upstreams' stores, a current follower lagged by 15 to 19 s while a new node fetched the old log.

**Cause.** The thread `chain-server` read evicted headers between its answers to subscribers. The servers of results and of snapshots did the same, evicted batches held all eight read slots that followers use, and the thread `chain` read the store to compare a repaired header.

**Fix.** Each of these passes the work that needs the store to a thread of its own, and evicted batches have their own read slots. See [the design](../reads-that-need-the-store.md).

**Test.** `a_range_that_waits_for_the_store_delays_no_subscriber` and `a_response_that_needs_an_evicted_block_delays_no_finalized_block` in crates/node/src/chain/tests.rs, and `unfinished_reads_of_evicted_batches_delay_no_read_of_a_local_one` in crates/lanes/tests/scenarios.rs.

**Cost.** Five more threads on a validator with a store. The repair of evicted headers waits up to 50 ms longer for each response.
