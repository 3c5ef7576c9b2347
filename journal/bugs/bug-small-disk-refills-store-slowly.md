# A node with a small disk refills a lost store slowly

**Found by** a model that wrote none of the code.

**Symptom.** With a budget of 32 MiB and continuing payments, a node had rewritten 20 of about 246 segments after 151 s.

**Cause.** It fetched batches far ahead of the repair, and eviction deleted them before they were used.

**Fix.** Eviction keeps the files with records that the repair has yet to use. The node stops fetching ahead when those take a quarter of the usable space, and evicts them only beyond three quarters.

**Test.** `fetched_records_stay_on_the_disk_until_their_segment_is_repaired` in crates/node/tests/recovery/stores.rs.

**Cost.** While that share is full, a client's read of a lost block fetches nothing from peers, so the client asks another node.
