# What one verification and one decoding cost

## Problem

[On 64 hosts](hosts-at-0.7.0.md), `verify` and `batch-check` took 1.35 of a validator's 3.3 cores, and 7 µs per signature seemed twice the library's cost.
A [profile](speed-of-0.7.0.md) of c3da6256 in `main` did not confirm that: `verify` took 0.62 cores, or 4.1 µs, and the library alone needs 3.2 to 3.9 on a busy core of that type.

## The count

Millicores of the mean validator in that profile, at 150,000 payments of 512 bytes a second.

| Work | Per payment | Measured | Floor with these libraries |
|---|---|---|---|
| Payments' signatures | SHA-512 of the id, eight at once; R, and the key once per job; about 34 point additions | 550, and 70 in the kernel | 480 to 580 |
| The transaction's id | 8 blocks of SHA-256, once | 58 | 40 |
| The batch's Merkle tree | 4 blocks, sixteen at once | 25, before allocations | 14 |
| Parsing | Once; one reference count, and no allocation without ids | About 45, with copies and allocations | |
| Batch headers' signatures | One per batch, in rounds of about five | 44 | 13 in large rounds |
| Certificates and freshness | | 33 | |
| The ingress | A sixty-fourth of the payments | 18 of its 31 | |

No repeat was left to remove. The signature is over the id, so the bytes are hashed once. The decoded batch is cached for execution, the own lane is not verified again,
and the library already joins the terms of equal keys. Its batches take only compressed keys, so a cache of points would need an equation of our own.

## Method

`cargo run --release -p vatrena-types --example payment_costs` prints CPU time per payment. On a busy Zen 5 machine, consecutive runs of one binary differed by 30%.
So the versions ran **at the same time on one core**, three times. Their ratios mostly repeat within 3%.

| Signatures per call | 1 | 5 | 8 | 16 | 33 | 128 | 2,000 | 8,000 |
|---|---|---|---|---|---|---|---|---|
| µs each, with IFMA; the median run | 18.5 | 17.7 | 11.2 | 8.7 | 8.5 | 7.2 | 3.6 | 3.7 |
| With AVX2 | 18.4 | | | | 21.9 | | 12.6 | 12.4 |

The single check uses IFMA in both rows. Jobs of 8,000 took between 6% less and 32% more than jobs of 2,000 in these runs, and up to 25% less in others. So a job per block is no clear gain, and it would delay execution.

## Changes

| Change | Gain by itself |
|---|---|
| Merkle nodes, batch leaves and result leaves have a fixed length, so they need no sort and no buffers on the heap | Decoding in batches of 48: 0.676, 0.675, 0.640 → 0.618, 0.612, 0.592 µs. The state and result trees use the same code, and were not timed |
| A failed batch is split once, into parts of 2√n, instead of recursively into four | See below |

| Invalid signatures in a job of 2,000 | 1 | 16 | 61 | All |
|---|---|---|---|---|
| Recursive, µs per signature | 10.2, 10.2, 8.4 | 26.5, 25.7, 25.4 | 38.6, 36.3, 40.9 | 49.8, 46.2, 50.9 |
| **One split** | 10.5, 10.8, 8.8 | 23.5, 22.9, 23.0 | 29.2, 26.8, 30.1 | 27.2, 25.9, 25.3 |

A Byzantine owner chooses the worst column. The price is a fifth more for one forgery in a pooled job of 8,000, and up to 5% for one in 128 at the ingress.

## What failed

| Attempt | Result |
|---|---|
| Hashing the ids of equal length sixteen at once. The commit "Keep the measured design that hashes transactions of equal length together" has it | In batches of 48, 13 to 19% slower with three lengths, and 47 to 52% with many. The probable cause is the extra pass, which copies each transaction behind its domain |
| Alternating the blocks of two messages on SHA-NI | 24 instead of 29 ns per block, or about 10 millicores. Not built: it needs padding code of our own |
| Prefetching the next transaction and its decoded form | In batches of 48, nothing without ids, and 2 to 4% with them |
| Validating account names without branches | Nothing |
| Thin LTO | Nothing |
| `target-cpu=x86-64-v3` | Up to 4% in jobs of 2,000, with either backend |
| `target-cpu=native` | Up to 5% with IFMA |
| Fat LTO with one codegen unit | 3 to 7% in jobs of 2,000. A whole validator changed by -3.5%, +2.3% and -9.2% in `capacity`, and by -6%, +1% and +8% with clients. The build took 26 instead of 15 minutes of CPU time, and 7 minutes for one link on the busy machine. Not adopted |

## What stands in the way

Over three quarters of `verify` are the library's arithmetic, so only fewer verifications reduce it. Of `batch-check`, SHA-256 is 30%, the headers' signatures 19%, and the kernel 16%.
A round of headers costs about 40 µs before its first signature, so longer rounds trade latency for both of the latter.
