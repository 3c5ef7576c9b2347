# Reads that need the object store

## Problem

Reads of the log fall back on the store deep inside the storage crate, so any thread that read the log could wait for it. With 1 to 3 s per request, that
[delayed payments](bugs/bug-slow-store-delays-balances-and-payments.md) and [stopped followers](bugs/bug-slow-store-stalls-live-followers.md).

## Options

Only the last one was built, so the others have no measurements.

| Option | Why not |
|---|---|
| Route a request by its height | A lookup learns its height from the id index, and a damaged local record also falls back on the store |
| Let half of the threads wait, and refuse the other reads | A rerun of an old file would be refused even with a fast store |
| Make the reads asynchronous | Every caller from the indexes to the proofs is blocking code |
| Run the request without the store, and repeat it on another thread if it needed the store | Chosen |

`try_read_locally` sets a thread-local flag, which makes the one function that reads an object fail at once. The result of such an attempt is discarded, since it may report stored data as missing.
A read that the store's cache answers is not repeated.

## What could wait

| Shared resource | Now |
|---|---|
| The API's read pool | `api-store-N` repeats the read. Its queue refuses no other read |
| A member's feed permits | Pages that start in an evicted block have their own |
| `chain-server`, `result-server`, `transfer-server`, `witness`, `batch-reader` | Each has a second thread, `store-*` |
| The eight reads of the lanes' spare share, which followers use | Evicted batches have eight of their own |
| `chain`, when it compares a response with evicted headers | `store-compare` reads them first. A peer's single header at an evicted height is ignored |
| The entry into an epoch | It reads no earlier boundary. The first version [missed this](bugs/bug-slow-store-stalls-committee-change.md) |

Still waiting:

- Execution and `chain`, for the few evicted blocks from which a restored node continues. They cannot proceed without them.
- A resent payment whose first copy is evicted. Until its answer, it counts toward its member's share of the admission windows.
- The bulk thread, when a peer shows a certified change that conflicts with an own one whose boundary is evicted. That is a fork.
- `batch-repair` and `transfer`, while they repair a sealed segment. That can delay the repair of a damaged local record.
