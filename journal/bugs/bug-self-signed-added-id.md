# An id that a program adds in its own transaction is paid again

**Found by** a model that wrote none of the code.

**Symptom.** A program signs its own transactions. It pays under reference A, repeats that with A and UETR U, and gets `id_used`. It then sends U alone, and the transfer is paid again.

**Cause.** A transaction with a used id consumes nothing, so the ledger does not learn that U belongs to A. The commands and Python's `send_payment` reserve U themselves.

**Attempt.** In a prototype, such a transaction consumed its unused id under a new outcome. The third transaction then moved no money. But its receipt is the only one for U, and it is a rejection, so `pay-file` reported paid rows as `RJCT`:
7 of the 66 other payment tests failed, and 9 of the enumeration's 12. Our own clients could be taught the outcome. Released ones cannot decode it, in a receipt or in the payer's feed.

**No fix keeps the ledger's rules.** Compare the three transactions with only the first and the third, which are two payments without a common id, and must both settle. By [the manual](../../docs/ledger.md#each-transaction-takes-effect-at-most-once), the second changes nothing. So the third meets the same state in both histories, and execution is deterministic: it settles in both.
No node can reserve U instead, since it lacks the payer's key. Nor can it refuse the third from memory, since the program may send that to another validator.

**Open.** A fix is possible only under other rules. Any such rule has to break a promise to the programs that it is meant to protect:

- The third transaction has only U, so the second must change the state. The manual says that a transaction with a used claim changes nothing, and gets the first receipt.
- The ledger stores no transfer with an id. It would so also consume the UETR of a different payment whose `TxId` is taken, although that sender is told to replace only the `TxId`. Storing the transfer doubles the index.
- A new transaction version keeps both promises, but protects no existing program, and released readers of a payee's feed refuse it.

A program should keep every id of a payment in all its repetitions, or pay through `send_payment`.

**Test.** `an_id_that_a_program_adds_in_its_own_transaction_is_not_paid_again` in `crates/cli/tests/payment_cases` is expected to fail.

**Deleted or renamed since.** `an_id_that_a_program_adds_in_its_own_transaction_is_not_paid_again`, in 8dd6f8ff.
