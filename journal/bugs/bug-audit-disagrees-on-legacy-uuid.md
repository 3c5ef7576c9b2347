# An outcome depended on unrelated transactions, and the audit failed

**Found by** a model that wrote none of the code.

**Symptom.** On an upgraded network, a payment whose UETR was no UUID of version 4, and had been a reference, was a duplicate or settled depending on its block. `audit` then failed on the intact log.

**Cause.** The text encodings were probed only if some earlier release's claim had been loaded for the block, although version 6 claims such a UUID as text too. The executor loads 2 MiB of batches at a time, and the audit loaded one batch. A node that took one chunk's outcomes from a certified record could differ in the next chunk too.

**Fix.** Protocol version 3 always probes the encodings of such a UUID, on every network, so a UUID of version 7 is also no longer paid again in upper case. Stored logs of version 2 keep their outcomes: the audit loads the executor's chunks, and a node that has used certified outcomes for one chunk uses them for the rest of the block. That last part follows from reading, and has no test.

**Test.** Both tests in `crates/execution/src/audit/replay.rs`, and `a_uuid_of_another_version_is_one_id_in_each_common_encoding` in `crates/cli/tests/payment_ids.rs`.

**Cost.** Five more hashes and probes for an id of 32 hexadecimal digits that is no UUID of version 4.
