# Python client: ZIP-215 and TLS without native code of our own

## Signatures

The validators follow ZIP-215. OpenSSL does not, so a client that used it alone could refuse a valid
receipt. Any payer can produce such a signature, and no packaged Python library that we know of
implements the rules.

| Option | Result |
|---|---|
| OpenSSL alone | Disagrees with the validators on edge cases |
| Python integers alone | Right, but about 760 point operations on big integers per signature |
| OpenSSL first, Python integers for what it refuses | Chosen: 0.17 ms for an ordinary signature |

This is sound because the cofactorless equation implies the cofactored one, and both require a reduced
S. The shared vectors run each edge case through the combined and the integer-only verifier, and the
Rust test confirms each verdict with `ed25519-zebra`.

## TLS

The Rust client pins validators as RFC 7250 raw public keys, which grpcio cannot negotiate. A hand-written
HTTP/2 client would have had to be repeated in every other language. Instead the node also serves a
self-signed certificate whose key its validator key endorses. The client fetches it, checks the
endorsement, and makes it the channel's only root.

## Throughput

`submit_transactions` settled 5,000 payments in 3.3 s, and 50,000 account openings in 45 s while the
machine's load average rose to 80. In a profile of 5.2 s, receiving from grpcio's synchronous stream
took 2.7 s and OpenSSL 0.9 s; the annotation-driven Borsh decoder, the expected bottleneck, was not
among the five largest entries. It was therefore left simple.

## Batched messages

The profile was right: of about 420 µs per payment, grpcio took over half for the two messages that it received, and OpenSSL a seventh to verify the client's
own signature. `SubmitBatches` carries many requests and responses per message. The client also no longer verifies a transaction that it has submitted
itself, as in Rust, and no longer encodes one again to hash it; the decoder unpacks runs of fixed-size fields at once. These were not measured apart.

CPU time per transaction in µs, three alternating runs on four validators, at a load average of 150 on 32 cores:

| | Sign | Submit and verify | Read from the log |
|---|---|---|---|
| Before | 48, 36, 50 | 445, 395, 412 | 76, 72, 61 |
| After | 46, 43, 57 | 62, 93, 63 | 29, 23, 29 |

`submit_transactions` settled 822, 963 and 1,261 a second before, and 3,119, 1,872 and 8,875 after; the slow runs waited for the machine. Three later runs
gave 8,665, 9,512 and 10,528, or 5,480, 5,610 and 7,080 with the time to sign. It still sends a
group of 5,000 and waits for all of it, so a long settlement latency lowers that rate.
