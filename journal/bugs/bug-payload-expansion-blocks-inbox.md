# 400 KiB of payments exhausted a gateway's memory at every start

**Found by** a model that wrote none of the code.

**Symptom.** Another bank sent 600 payments of 670 bytes, each with 130,000 empty attributes. The payee's gateway passed 2 GiB at every start, and its hub got no later message.

**Cause.** The limits counted encoded bytes. One payment decoded to 6 MB, and the client decrypted whole pages.

**Fix.** A feed reader returns a page in parts of 2 MiB of decoded entries, and a payload has at most 16,384 attributes. The gateway keeps no plaintext while a payment is open or an answer settles, and closes a reader of the log that its cache has overtaken. Senders pad to a 16-fold expansion, and from protocol version 3 on a gateway neither decodes nor forwards anything beyond it. The first fix checked that limit after the decoding: an independent model then timed out instant payments with 20,000 small payments, at 1.5 ms each. See [the design](../cost-of-other-parties-input.md).

**Test.** `payloads_that_expand_are_read_in_bounded_memory` in `crates/cli/tests/gateway`, `a_payload_beyond_the_expansion_limit_is_forwarded_only_from_a_block_before_version_3` in `crates/payments/tests/rule`, `a_reader_is_closed_once_the_cache_has_overtaken_it` in `crates/gateway/src/inbox.rs`, and the fuzz target `payloads`.

**Cost.** A very repetitive payload is longer. The cache of messages has 32 MiB instead of 64, and that of open payments 32 instead of 128, which holds about as many without their plaintexts. Each answer decrypts its payment again, and the gateway uses no huge pages. The effect on its throughput is not measured.
