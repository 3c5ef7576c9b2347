# A payment of 1.4 kB was delivered as 817 kB

**Found by** a model that tested the gateway.

**Symptom.** A document bound a namespace of 254 bytes once, and used its prefix on 3,000 elements of a `SplmtryData`. A thousand such payments timed out the instant payments of a third bank at the payee's hub.

**Cause.** The expansion limit counted the plaintext, and assumed that the message is about as long. But the writer declares a namespace on each element and attribute that needs it, and escapes `&` in five bytes, also in the texts of a payload without a document.

**Fix.** In a block of protocol version 3, the gateway forwards no payload whose written XML is over 32 times its transaction. It stops writing at that limit. A gateway of any release sends its document as it writes it, so the expansion limit already keeps that within 16 times. The libraries pad for the escapes outside a document.
A limit of 32 KiB on the written document was rejected: a transaction of 400 bytes could still expand 80 times, and it misses payloads without a document.

**Tests.** `a_payload_whose_xml_is_over_32_times_its_transaction_is_forwarded_only_from_a_block_before_version_3` in `crates/payments/tests/rule/messages/delivery.rs`, and `padding_covers_the_escapes_of_the_delivered_xml` in `crates/payload` and the Python library.

**Measured.** The hub of the reproduction now reads 0.8 MB for those thousand payments. On an overloaded host, the slowest instant payment took 1.5 s, and 1.4 s in the control without the namespace; the gateway still parses each document. Beside five other tests, one run took 5.1 s.

**Cost.** The gateway writes each message twice. Under version 3, a text from a client of 0.6.0 is not forwarded if its compression and its escapes together exceed 32 times, which needs a text that compresses over sixfold and is mostly markup.

**Open.** `no_message_is_ten_times_as_long_as_its_transaction` still fails. Correct senders compress 16 times, and the markup of short attributes takes about 20, so a limit of ten would drop their payloads.
