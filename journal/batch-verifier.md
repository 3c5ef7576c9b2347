# A batch verifier of the project's own

## Problem

Signatures were the largest cost of a validator: 0.55 to 0.85 of its 2.2 to 2.6 cores on 64 hosts with AVX-512 IFMA, and 2.7 of 5 cores on hosts without it.
The IFMA library puts eight *points* into the SIMD lanes. So it needs eight arrays of buckets per window, and a third of its point additions only sum them. The AVX2 library computes one square root at a time.

## Design

`crates/batch-verifier` puts eight, or four, *windows of one point* into the lanes. The lanes never collide, and with IFMA an R costs two vector additions and a key four. It also reduces one scalar per distinct key,
and computes two vectors of square roots at a time.

This code decides who is paid, so it has these guards:

| Risk | Guard |
|---|---|
| Memory errors | All `unsafe` code is in `x86/`, and dereferences no pointer. Its only precondition is the CPU's features |
| A limb that overflows for a rare input, which random tests miss | The arithmetic is generic over a few vector instructions. A test runs the whole verifier on intervals, with the worst case at every load |
| A wrong square root | Every decompressed point must satisfy the curve equation, so it could only cause a rejection |
| Another reading of ZIP-215 | Tests and a fuzz target compare both backends with `ed25519-zebra`: small orders, unreduced coordinates, s from the group order on, and errors that cancel |
| A false rejection | Only the library names an invalid signature. If it finds none, the node stops |
| A false acceptance | The library verifies a random 64th of the accepted signatures again, and a disagreement stops the node. Followers and `audit` use the library alone |

The sample finds a fault that is common within seconds. It finds a single forgery on one validator with a probability of only 1.6%, and on at least one of 64 with 63%. So it is no substitute for the other guards.

The library also keeps ARM, batches below 128 signatures, the ingress, consensus and the clients.

## Options that lost

These were measured with a prototype.

| Option | Result |
|---|---|
| A cache of decompressed keys, of 64 MB | When warm, nothing with IFMA and 10% with AVX2. In 5 s of a validator it lost 10% |
| Coefficients of 63 bits instead of 127 | 13%, for weaker soundness |
| `aws-lc-rs` | It verifies singly, in 39 µs |
| Sending the x coordinates as hints beside a batch | 1.2 instead of 1.7 µs with IFMA, and 4.0 instead of 6.3 with AVX2, for 12.5% more bulk traffic. Not built |
