# Stalled log streams held settlement proofs outside `api_buffer_mib`

**Found by** a model that wrote none of the code.

**Symptom.** With `api_buffer_mib = 128`, 1,000 stalled streams of a `read-own` credential added 667 to 868 MiB of resident memory.

**Cause.** The bound of one batch per stream assumed that a batch's items are no larger than the batch. Each settlement proof takes about 1 KiB.

**Fix.** The proofs of a chunk are charged to the connection's buffers until the chunk is sent.

**Test.** `unread_settlement_proofs_are_charged` in `crates/node/tests/api/retention.rs`.

**Cost.** Readers of settlements reach `api_buffer_mib` earlier: a stream that is catching up counts a few MiB.
