# Wrong answers that no client can rule out

**Problem.** Five known issues remained in which a message or a retry gets the outcome of another payment. In the first four, two histories give the same input and
the same ledger, and need different answers. So any function of those two is wrong in one history, unless it answers `PDNG` in both.

| Input | In one history it means | In the other | What `PDNG` in both would cost | Expected failure |
|---|---|---|---|---|
| A pacs.028 with only an id | The payment that has settled | A second one with that id, which never reached a gateway | Every request that quotes only an id, as the manual's example does | `a_status_request_with_only_the_id_of_a_lost_payment_selects_no_earlier_one` |
| A pacs.028 without agents | The bank's own payment | An incoming one with that id, which is absent, or was rejected and so is unreadable | Every request without agents | `a_status_request_without_agents_about_an_absent_incoming_payment_selects_no_own_one` |
| A return that quotes a BIC and no `InstdAgt` | The payment of the BIC's present bank | An equal one of its former bank, with the same id | Every return without an `InstdAgt` | None any more; see [below](#a-moved-bic) |
| `pay --sequence` on a machine without the first attempt's state | The payment that has settled | An equal one, for which a copy of the state drew the same sequence | Every retry on another machine | `copies_of_a_state_never_draw_the_same_sequence` |

A full quotation, or an id of the payment's own, avoids each of them. An [exhaustive search](bugs/bug-status-request-fits-several-senders.md) later narrowed the second to requests that quote neither agent.
Those, and the first case, stay open: the manual's example of 0.6.0 is such a request, and its input and the readable ledger are the same in both histories.

## A moved BIC

Both payments are in the log here, so a gateway could find the ambiguity.

| Option | Verdict |
|---|---|
| Look the id up at every member | 62 denials of 32 calls each on 64 validators. Two banks' payments with equal ids would also be ambiguous although no BIC ever moved |
| Keep the former owners of each id in the directory | It changes the state's format, so clients of 0.6.0 could no longer read the directory |
| **Keep them in the unused `directory` field of the second member's record** | Chosen later, which [fixed this case](bugs/bug-moved-bic-selects-unsigned-payment.md). No format changes. Only a message with a moved id needs further lookups |
| Refuse every message with a moved id | A bank that has taken over a BIC would get no return without a second id, for ever |
| Deliver the member's name instead of a BIC | Hubs route by BIC |

## A generated sequence

A longer step only lowers the probability of one in four million. With 2^32, a run would leave the 15 digits of a sequence after 400,000 payments, and skip the runs of other clients.

## A forged recall

The ledger trusts an original if its index has the 127-bit digest of the block's results. Ids share that key space, so about 2^64 hashes yield an id and a forged header with one digest.
The sender can then recall a payment that never happened. That moves no money: the hub's return finds no such payment. It stays open.
No test can compute the collision, so the expected failure `id_with_the_digest_of_a_forged_block_allows_no_recall` adds the claim that the colliding id would make. The recall then settles.

| Option | Verdict |
|---|---|
| A key space of its own for blocks | The full fix, but a new format of the index. Blocks from before it would stay forgeable |
| A second digest for each block | Raises the work to about 2^85, and only for headers that state a later height |
| Require the entry's position to be the header's | The sender can choose a future height, and be first in that block |

## Independent check

A model that wrote none of this read the arguments and the four tests, and ran nothing. The figures agree with its own arithmetic. `PDNG` is never false, so each of the four has a safe answer; the argument shows only that this answer would also hit requests that the manual promises to answer.

| Case | Verdict |
|---|---|
| A pacs.028 with only an id | Holds. The lost payment leaves no trace, and such a request must get the first payment's status |
| A pacs.028 without agents | Holds for an absent payment. For a rejected one, the two ledgers differ, and only what the bank may read is equal. That part follows from the access rules |
| A moved BIC | **Does not hold as an impossibility.** The directory's changes are in the log, so a gateway can tell that this BIC has moved, and answer `PDNG` only then. It was the only one here that moved money to the wrong bank, and has been fixed since |
| A generated sequence | Holds for a retry that passes only the sequence. A command that printed a random id as the retry's key would avoid it, at the cost of an index entry for each payment. The expected failure tests only the draw, so such a fix must replace it |
| A forged recall | Fixable, as stated, and open |
