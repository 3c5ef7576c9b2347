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

A model that had not written the code reviewed it before it became the default, and found no fault. The fuzz target ran 1.18 million batches on both backends without a find. The reviewer added tests with chosen extreme coefficients, and with messages of up to 64 KiB.

The library also keeps ARM, batches below 128 signatures, the ingress, consensus and the clients.

## Measured

On shared vCPUs of a busy AMD Zen 5. For AVX2, both the batch verifier and the library were forced to that backend; all other code kept AVX-512. Costs are µs of CPU time.

| Signatures per batch, with Zipf payers | 32 | 128 | 512 | 2,048 | 8,192 |
|---|---|---|---|---|---|
| IFMA: the library, in an earlier run | | 6.0 | | 3.4 | 3.0 |
| IFMA: the batch verifier (`batch_costs`, one run) | 7.8 | 3.2 | 2.0 | 1.6 | 1.5 |
| AVX2: the library, in an earlier run | | 17.8 | | 13.5 | 12.5 |
| AVX2: the batch verifier | 36.0 | 14.1 | 8.0 | 6.0 | 4.6 |

The prototype used raw pointers and no overflow checks, and took 1.7 and 6.3 at 2,048. So the checked slices and the generic code cost nothing that could be measured.

`capacity` at 150,000 payments a second, with the sizes of `main` and batches of 28 kB, in three alternating runs. The sample is included:

| Per payment | `verify`: library | Batch verifier | The validator: library | Batch verifier |
|---|---|---|---|---|
| IFMA | 3.66; 3.36; 3.60 | **2.34; 2.28; 1.89** | 9.1; 8.7; 8.9 | **8.0; 8.1; 7.1** |
| AVX2 | 14.2; 12.8; 13.3 | **6.3; 6.3; 7.0** | 19.9; 17.6; 19.0 | **11.8; 11.1; 13.2** |

That saves 0.2 cores at this rate with IFMA, and 1.0 with AVX2.

On a dedicated machine whose CPU has no AVX-512, `capacity` on 8 cores, with payments of 512 bytes and the library's and the batch verifier's runs alternating in one build:

| | Library | Batch verifier |
|---|---|---|
| Payments a second | 453,000; 470,000; 484,000 | **741,000; 812,000; 839,000** |
| `verify`, µs per payment | 13.9; 13.5; 13.0 | 7.1; 6.5; 6.3 |

The highest rate with IFMA was not measured on a dedicated machine.

A batch with invalid signatures costs less than before. The batch verifier replaces the library's first pass over the whole batch, and the library then splits it once, as it did.

## Options that lost

These were measured with a prototype.

| Option | Result |
|---|---|
| A cache of decompressed keys, of 64 MB | When warm, nothing with IFMA and 10% with AVX2. In 5 s of a validator it lost 10% |
| Coefficients of 63 bits instead of 127 | 13%, for weaker soundness |
| `aws-lc-rs` | It verifies singly, in 39 µs |
| Sending the x coordinates as hints beside a batch | 1.2 instead of 1.7 µs with IFMA, and 4.0 instead of 6.3 with AVX2, for 12.5% more bulk traffic. Not built |
