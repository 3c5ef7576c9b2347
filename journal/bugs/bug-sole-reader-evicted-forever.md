# A sole reader could not pass a chunk larger than `api_buffer_mib`

**Found by** a model that wrote none of the code.

**Symptom.** With `api_buffer_mib` of 2 or 3 and 20,000 payments, one `vatrena log --transactions` with a `read-own` credential was evicted 295 to 442 times, and exited with 1.

**Cause.** [The charge for settlement proofs](bug-stalled-own-log-memory.md) assumed that one chunk fits in the limit. Each retry read the same chunk. No release had this regression.

**Fix.** A chunk ends when its proofs reach a quarter of the limit, and the next one resumes within the batch.

**Test.** `sole_reader_receives_each_settlement_once_with_the_smallest_buffer_limit` in `crates/node/tests/api/retention.rs`.

**Cost.** With a limit of a few MiB, a batch is read once for each chunk that it spans. Four concurrent readers can still exceed such a limit.
