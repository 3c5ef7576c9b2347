# Instant payments and returns

A payee had no say in a payment, nothing tied a return to its original, and a suspended member's settlement account kept paying.
The options below were compared by argument and arithmetic. None was measured.

| Question | Chosen | Rejected |
|---|---|---|
| The proof of a final state | A second result for the `Reserve` itself, after the batches of its block. Receipts, feeds and statements keep their formats, and an expiry needs no transaction | The answer's receipt: an expiry has none, and an answer would have to repeat the amount, which needs a read |
| Where open reservations are stored | In pages of 32, which are leaves of the state tree. Snapshots and state transfer carry them unchanged | In the payer's account: 65,536 reservations are about 8 MB, and a chunk cannot split an account |
| How a return proves its original | It carries the transaction and its Merkle proof, and the ledger's index has one entry for each block's results | Reading the original from the log, which makes execution wait for an archive. An index entry per settled payment, which adds half to the index at two ids |
| What `balance` means | The booked balance, reserved funds included. Only a receipt with `settled` changes it | The available balance: every statement would have to know the reservations |

## Two payments that could not be returned

Carrying the original had two costs, which were first accepted and then found by an independent test.

**A payment above about 63 KB did not fit into its return.** The body is at the start of the hashed bytes, so no prefix of the original proves it. Lowering the size of a payment
would not have helped those that are stored. A transaction with an original may now be 4 KiB larger, which the API's request limit and the batch size already allowed.

**A payment from before the activation has no block entry,** and its return was refused as `unknown_original`, which was false.

| Option | Verdict |
|---|---|
| Add the entries to the old index runs | Every node would read all old results, also from an archive, and execution would wait for that |
| Read the node's own result record on demand | A member could stall execution with returns of evicted blocks |
| Check the original's claim in the index | It proves the position, but neither the amount nor the outcome. A payer could recall a forged original |
| **Carry the certificate, and require more than f signers whose keys still vote** | Retired keys forge nothing. It adds 2.2 KB at 64 validators, and only to originals without version 6 |

The `verify` threads check those certificates. In the executor, 33 signatures per transaction would have let one lane take its whole core.

## Tests

The seeded search in `crates/ledger/tests/ledger/clearing/search.rs` compares every outcome, resolution and balance with a model, and a second ledger that is restored from its encoded accounts and replays without an index.
3,000 histories of 60 blocks found no difference. The benchmark's reference ledger replays reservations too, and compares every bank's feed.

## Mistakes

The Python client first treated `reserved` in each call by itself, and two calls reported a settled payment as pending. It now replaces each reservation with its resolution in one place, before the status table.

Another one: the certifier stored a block's batches without its resolutions. Every read from memory was right, so only the test of a
state transfer found it, when the wiped node refused its peers' records.

The worst was a divergence. A ledger that crosses a boundary builds the next epoch from the approved change, which has no certificate and so no history. A restarted one gets the history from its genesis.
`find_epoch` then returned the present epoch on the first and the true one on the second, so an old return was `unknown_original` on one node and `original_too_old` on another. An independent test saw only the
wrong reason. It was first dismissed, since a unit test that set the genesis directly passed. The ledger now keeps the epochs that it ends, and a test compares the two ways.

## The instant workload

The debtor's final status is taken from its bank's feed, as a gateway does. A lookup per payment would have measured 75,000 long polls a second instead. Any load process submits for any bank, so a payment carries its scheduled time.

| Run | Final status p50, p99 | Result |
|---|---|---|
| `local-instant` at 23cc5eb0, before feeds were streamed; 15,000 a second on a shared machine at 98% | 815, 1,421 ms after the warm-up | No violation; every payment ended |
| `main-instant` at b370334d; 75,000 a second on 64 hosts with a mean steal of 16% | 10.3, 31.8 s | No violation. Execution lagged by 1 s, the load processes were short of CPU, and 19% timed out |

Both miss the target of 800 ms. The busiest banks have since been split into partitions, which has not been measured on hosts.
