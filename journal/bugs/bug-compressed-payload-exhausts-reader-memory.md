# A payment of 671 bytes took 7 MB in the payee's commands

**Found by** a model that wrote none of the code.

**Symptom.** With 300 such payments, `vatrena feed` took 2,454 MiB and `vatrena statement` 1,980 MiB. `log` and the Python client had the same fault.

**Cause.** Every reader decrypted a whole page or block, and kept each plaintext with its transaction.

**Fix.** That of [the gateway](bug-payload-expansion-blocks-inbox.md). Besides, a statement's buffer counts decoded bytes, `log` decrypts and prints one entry at a time, and Python's pages and blocks keep only encodings.

**Test.** `payloads_that_expand_are_read_in_bounded_memory` in `crates/cli/tests/gateway`, and `test_readers_hold_few_plaintexts_at_a_time` and `test_attributes_are_counted_before_they_are_decoded` in Python.

**Cost.** A Rust program decrypts `VerifiedBlock::settlements` itself. A Python program that passes over a page or a block twice decodes it twice.
