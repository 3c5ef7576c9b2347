# Instant payments and returns

A payee had no say in a payment, nothing tied a return to its original, and a suspended member's settlement account kept paying.
The options below were compared by argument and arithmetic. None was measured.

| Question | Chosen | Rejected |
|---|---|---|
| The proof of a final state | A second result for the `Reserve` itself, after the batches of its block. Receipts, feeds and statements keep their formats, and an expiry needs no transaction | The answer's receipt: an expiry has none, and an answer would have to repeat the amount, which needs a read |
| Where open reservations are stored | In pages of 32, which are leaves of the state tree. Snapshots and state transfer carry them unchanged | In the payer's account: 65,536 reservations are about 8 MB, and a chunk cannot split an account |
| How a return proves its original | It carries the transaction and its Merkle proof, and the ledger's index has one entry for each block's results | Reading the original from the log, which makes execution wait for an archive. An index entry per settled payment, which adds half to the index at two ids |
| What `balance` means | The booked balance, reserved funds included. Only a receipt with `settled` changes it | The available balance: every statement would have to know the reservations |

The chosen proof has two costs. A payment from before protocol version 2 has no block entry, and cannot be returned. Nor can one that
is too large to fit into another transaction, above about 63 KB.

One mistake: the certifier stored a block's batches without its resolutions. Every read from memory was right, so only the test of a
state transfer found it, when the wiped node refused its peers' records.
